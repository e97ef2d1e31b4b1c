# `minimize` ruined a stream that native code held open

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A log that zlib had open could no longer be unpacked.

**Cause.** Only Python's own archives were kept from the forks.

**Fix.** So is a binary or empty file that native code has open for writing. If it is open for reading too, the forks can only read it.

**Test.** `tests/optimize/test_forked_state.py`.

**Cost.** What evaluations write to a native log that was still empty is discarded, and the call says so.
