# A download that went on at another peer got 404 for an acknowledged entry

**Found by** a model that tested large weights on real peers, and had written none of the code.

**How it showed.** Structures were submitted on both sides of a partition. After the heal, downloads began at a peer that was then killed. In three runs 15 of 30, 32 of 80 and 16 of 80 failed with "the ring no longer has those weights". It depends on where the holders lie, and two other runs had no failure.

**Cause.** Each evaluation's bundle has a name of its own, and of two with one fitness a holder keeps the first. The second peer asked a single holder for the record, and got the other one.

**Fix.** It asks every holder for that very record. If none has it, `get`, `save_weights` and `save_files` begin again with the result that the ring has.

**Test.** `tests/peer/test_bundle_readers.py`.

**Cost.** An export, a download into a pipe and a `Candidate` that was read earlier cannot begin again. They still fail if the only holder of their result dies, and have to be repeated.
