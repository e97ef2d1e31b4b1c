# The export of a fork whose import had not ended called its ranks exact

**Found by** a model that tested the operator's tools.

**How it showed.** A fork was paused during its import. Its export lacked 68 of 100 old entries, had no note, and called 20 ranks exact. A fork of that fork finished without them too.

**Cause.** Only the peers looked at what the run still owed.

**Fix.** `export` asks the ring or its disks, says that it is incomplete, and calls no rank exact. Every command that takes `--from` refuses folders that show an open import, and says how to end it.

**Test.** `tests/ring/test_half_imported_forks.py`.

**Cost.** The export of a fork asks for the status once. A machine that stopped before the import ended is refused even if the rest ended it. It must rejoin the old run once, or be launched without `--from` and have its folder given up.

At first only a launcher's run file told that the old run was a fork, so a peer's folder without one was not checked. `fork` now writes that into the new run file.
