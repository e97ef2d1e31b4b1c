# Under 20% packet loss, holders that died 35 s apart lost an acknowledged entry

**Found by** a model that tested the documented limits. One that read the code for faults saw that a transfer had the same time whatever it weighed.

**How it showed.** In a ring of 7 with 25 KB weights, two holders died, and the third 35 s later. No survivor had the entry. In the simulator, a wiped peer with 2.4 MB weights on a link of 2 Mbit/s said `lost`, though its holders were up.

**Cause.** Repair took the best first, so leaders went before acknowledged entries. Its lists and batches went by TCP, which carries next to nothing at that loss, and a batch that was late was thrown away. Repair allowed 9 s for a batch, and recovery 7.5 s.

**Fix.** Acknowledged entries go first. If packets are being lost, or an ordinary turn fails, they are also listed and fetched in datagrams, each repeated by itself (`peer/archive/rescue.py`). Repair allows time for the largest entry of a batch. Recovery does not know the sizes, so when an answer is late it asks how large that is, and waits accordingly.

**Test.** `tests/peer/test_poor_links.py`. On real processes the entry then survived in 2 of 2 runs.

**Cost.** Three new messages, and nothing on a good link. A rescue has at most 64 datagrams under way. By estimate that is about 1 MB a second at 20% loss, so a holder of much more than 25 MB of acknowledged entries still needs longer than 30 s on such a link.

**Tried and failed.** The first rescue fetched 200 KB at a time and waited for each batch. The last piece of a batch needs many tries, so it reached about 200 KB a second, and the entry was lost in 2 of 2 runs. Smaller batches over TCP were rejected: they wait in the same stream as leaders and islands.
