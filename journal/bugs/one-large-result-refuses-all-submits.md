# One large result made a nearly empty archive refuse every submit

**Found by** a model that checked a record of clients' requests.

**How it showed.** After one result of 7 MB, 20 of 20 submits of 2 KB got 507, with 8 of 200 MB in use.

**Cause.** The submit and all 1,000 leaders were taken to be as large as the largest entry ever held. The pace of promotions and the figure in `status` used the same size.

**Fix.** All three use the median size of the best 33 entries on that peer. A submit's [own size](simultaneous-submits-overfill-the-disk.md) is checked once it is known.

**Test.** `tests/peer/test_submits.py`, `test_one_large_result_leaves_room_for_small_ones`.

**Cost.** None. But [18 large results](large-best-results-refuse-small-submits.md) brought the bug back, and the median is now of all leaders.
