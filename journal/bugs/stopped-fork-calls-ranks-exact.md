# A fork that is stopped in mid-import calls all ranks exact

**Found by** a model that tested the last fixes before 0.5.0.

**How it showed.** `top` called 40 ranks exact, with no note, although 40 better leaders had yet to be imported. `export` from the same ring called none exact, and so did `top` once the peers had exited.

**Cause.** `top` in `peer/api.py` passed over an open import once the run had finished. [That was chosen](importing-fork-calls-ranks-exact.md) for the sake of P8's exact list at the finish.

**Fix.** `top` calls no rank exact while an import is open, as `export`, `front` and the readers of stopped folders do. The checker had demanded the wrong answer: exact ranks of a finished fork with a folder unread. It now forbids any exact rank until every folder is read.

**Test.** `tests/ring/test_half_imported_forks.py`, and `tests/proving/check/test_reviewed_excuses.py` for the checker.

**Cost.** The checks of exact ranks have nothing to judge in such a run.
