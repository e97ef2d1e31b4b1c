# Under 20% packet loss, holders that died 35 s apart lost an acknowledged entry

**Found by** a model that tested the documented limits. One that read the code for faults saw that a transfer had the same time whatever it weighed.

**How it showed.** In a ring of 7 with 25 KB weights, two holders died, and the third 35 s later. No survivor had the entry. In the simulator, a wiped peer with 2.4 MB weights on a link of 2 Mbit/s said `lost`, though its holders were up.

**Cause.** Repair took the best first, so leaders went before acknowledged entries. Its lists and batches went by TCP, which carries next to nothing at that loss, and a batch that was late was thrown away. Repair allowed 9 s for a batch, and recovery 7.5 s.

**Fix.** Acknowledged entries go first. If packets are being lost, or an ordinary turn fails, they are also listed and fetched in datagrams, each repeated by itself (`peer/archive/rescue.py`). Repair allows time for the largest entry of a batch. Recovery does not know the sizes, so when an answer is late it asks how large that is, and waits accordingly.

That still missed the 30 s from about 20 MB. A piece of 900 bytes needs a request and a reply, so 64% of tries succeed, and each of the 0.56 failures a piece held one of 64 places for 0.1 s: 64 × 900 bytes / 0.057 s is 1 MB a second.
The timer was the limit, and not the link. A simulated link carries 100 MB a second, so 80 at that loss, and the default budget allows 67 MB in a segment. A piece is now asked for again after two round trips and the slack.
On real processes, ordinary repair also gets through, in [parcels](island-copies-fall-behind-under-packet-loss.md). No protocol keeps the promise on a link that carries less than a segment in the 22 s or so that remain once the failure is known: 3 MB a second for a full one.

**Test.** `tests/peer/test_poor_links.py` and `tests/peer/test_large_repair.py`. On real processes the entry then survived in 2 of 2 runs. With 18 to 39 MB for each of three peers to fetch, on three busy cores, all had their copies within 15 s.

**Cost.** Three new messages, and nothing on a good link. A rescue has at most 64 datagrams under way.

**Tried and failed.** The first rescue fetched 200 KB at a time and waited for each batch. The last piece of a batch needs many tries, so it reached about 200 KB a second, and the entry was lost in 2 of 2 runs. Smaller batches over TCP were rejected: they wait in the same stream as leaders and islands.

Quick repeats alone passed in the simulator, but real peers spent half a core each on 1.4 MB a second, and missed the 30 s. A rescue that fetched bursts of pieces reached 2.8 MB a second. It was dropped for parcels, which do the same for every message.
