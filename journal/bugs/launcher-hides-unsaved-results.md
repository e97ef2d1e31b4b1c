# A launcher exited 0 though its peers could not save

**Found by** a model that read the code for faults.

**How it showed.** The disk under `launch --dir` was full, and the launcher got SIGTERM. It printed nothing and exited 0, with about three quarters of the results gone. `run` said that the peers would start "where they were", and `minimize` said "stopped and saved".

**Cause.** The launcher did not look at how its peers had ended. Their own complaint went into a log on the full disk. `minimize` threw away all that its launcher said after Ctrl-C.

**Fix.** A peer that is stopped must confirm its save by its exit status. One that had to be killed has not. A peer that was adopted from an earlier launcher gives no status, so [its note](../witness.md) is read. Otherwise `launch` and `run` exit 1, and `minimize` raises `Unsure` in place of `KeyboardInterrupt`. The message names each peer, its folder and the reason. A peer that had seen the finish has nothing left to save.

**Test.** `tests/ring/test_unsaved.py`, for `run`, `launch`, an adopted peer, a killed one and `minimize`.

**Cost.** A peer that is killed at the end of its grace makes the launcher exit 1, even if the next start finds everything in the spool.
