# The export of a fork whose import had not ended called its ranks exact

**Found by** a model that tested the operator's tools.

**How it showed.** A fork was paused during its import. Its export lacked 68 of 100 old entries, had no note, and called 20 ranks exact. A fork of that fork finished without them too.

**Cause.** Only the peers looked at what the run still owed.

**Fix.** `export` asks the ring or its disks, says that it is incomplete, and calls no rank exact. `run --from` and `fork --from` refuse a run whose disks all show an open import, and say how to end it.

**Test.** `tests/ring/test_half_imported_forks.py`.

**Cost.** The export of a fork asks for the status once. A fork that is made from a run file alone, or from some machines' folders, is not refused: those may have stopped before the import ended.
