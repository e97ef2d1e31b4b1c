# A fork that is stopped in mid-import calls all ranks exact

**Found by** a model that tested the last fixes before 0.5.0.

**How it showed.** `top` called 40 ranks exact, with no note, although 40 better leaders had yet to be imported. `export` from the same ring called none exact, and so did `top` once the peers had exited.

**Cause.** `top` in `peer/api.py` passes over an open import once the run has finished. [That was chosen](importing-fork-calls-ranks-exact.md) for the sake of P8's exact list at the finish.

**Fix.** Open, and this one is untried: make an open import an exception to P8, in the checker too, or have `top` say that the import is open.

**Test.** `tests/known_issues/test_cut_short.py`, which is expected to fail.
