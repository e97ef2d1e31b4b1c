# Far holders repaired large weights too slowly

**Found by** a model that tested the limits.

**How it showed.** With round trips of 150 ms and weights of 270 KB, repair made 4.6 copies a second on a link of any speed. Three holders that were lost within 32 s took 80 to 140 acknowledged entries with them.

**Cause.** Six bundles were fetched at once, each with a request for its turn, a new connection and TCP's slow start. That is about eight round trips. Admission had measured the link with padding on warm connections.

**Fix.** From a far site, bundles of up to 2 MB come in repair's batches, over the connections that messages keep, and two batches are under way at once. Larger ones bring over a megabyte each round trip by themselves. Admission counts on no more than five batches each round trip.

Keeping the bundles' own connections was rejected by arithmetic. A fetch would still take two or three round trips, so bundles of 130 KB would need about thirty turns at once, each with its threads.

**Test.** `test_far_holders_repair_many_weights_of_middling_size_in_time` in `tests/peer/test_repair_deadline.py`.

**Cost.** Those bytes pass through the event loop. With round trips of 200 ms, a peer acknowledges at most about 600 MB, whatever `archive.disk_mb` is.
