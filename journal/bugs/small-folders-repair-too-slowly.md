# Thousands of small bundles were repaired too slowly

**Found by** a model that tested the copies of weights.

**How it showed.** With 16,000 archived folders of 2 KB, holders that failed 35 s apart took 1,900 entries with them.

**Cause.** Every bundle that a peer lacked waited for its fetch at once. Each woke twice a second, and each fetch sorted them all. Each also took its own loan, connection and three syncs.

**Fix.** Only 12 of a walk wait at a time. That alone took the repair of 4,000 entries a peer from 40 to 60 a second to about 140, or 31 s, which was not enough. So bundles of up to 128 KB now travel in the batches that records use, and share their syncs. Any that does not come so is fetched by itself. The same repair then took under 10 s, in one run on five busy cores.

**Test.** `tests/peer/test_many_bundles.py`, and the last test of `tests/host/test_bundles.py`.

**Cost.** The bytes of those bundles pass the event loop during a repair.
