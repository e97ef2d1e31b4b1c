# An export took an abandoned folder for its member's disk

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** `export --data` had no note when it was given the folder that an id had moved away from, and not the one that it had moved to.

**Cause.** Disks were counted by their ids alone.

**Fix.** A folder does not count if another holds a copy of its islands from a later move, which is the rule of a fork. It is still read, and a note names it. `history` and `top` count disks in the same way.

**Test.** `tests/ring/test_abandoned_disks.py`.

**Cost.** Each disk is opened once more.
