# numba kept the snapshot's code for the edited module

**Found by** a model that tested the move to the real folder.

**How it showed.** A new run scored 33 of 33 structures with the old code.

**Cause.** Its cache is stamped by the real file.

**Fix.** Each snapshot has its own `NUMBA_CACHE_DIR`.

**Test.** `tests/host/test_who_used_a_file.py`.

**Cost.** One compilation for each snapshot.
