# A live backup lacked a best that was being evaluated again, and a kill could lose it

**Found by** a model that tested the last fixes before 0.5.0.

**How it showed.** While a loss of 0 was being checked, a backup of the live ring had a best of 1, and its export called that exact. After a kill, such a result was evaluated anew or gone, if it had been the first to read some data file.

**Cause.** A live peer's inventory came from its database alone, and a held result is only in the spool. A worker did not even spool one that had both new inputs and a wild score.

**Fix.** A peer lists and serves its held results, and syncs their large weights when a backup asks for them. The backup marks them as in doubt, so a restore evaluates them again. If one cannot be fetched, no rank from there down is exact.
A wild result with new inputs is spooled like any other with new inputs, and the readers of stopped folders take it once those inputs have passed.

**Test.** `tests/ring/test_rechecked_bests.py` and `tests/optimize/test_held_export.py`.

**Cost.** The export of a backup that was taken during such a check has no exact rank.

**Left open then,** and [fixed since](kill-loses-a-result-whose-data-is-being-hashed.md). A result with new inputs that shared a file was not spooled. The next process would take it without the repeat, and a run's first results are those that show a clash. `6a82c010` did so, and saved the result. It also kept a spoilt score (`tests/ring/test_held_results.py`), so it was undone. A repeat after the restart would need the result's parents, which the spool lacked.
