# An earlier finish made a peer of a running ring exit

**Found by** a model that tested the operator's tools.

**How it showed.** After `start --anew` or `recover`, a peer with `--exit-when-finished` that was cut off exited 0, saying that the run had finished. So did a peer that came from a finished side and joined the running ring.

**Cause.** The note of a finish named neither the ring nor its generation, and only `continue` withdrew it. The process's own flag was cleared only by the node that had set it.

**Fix.** A note names both, and any ring that runs with a majority withdraws those of others. A node that finds the run going on clears the flag.

**Test.** `tests/host/test_finish_notes.py`.

**Cost.** Notes that an earlier release left are ignored.
