# A fluke stayed the best although its repeats were infeasible

**Found by** a model that tested whether answers are true.

**How it showed.** One evaluation of a forbidden point gave a good score. All three repeats raised `Infeasible`, and it ended the run by its target.

**Cause.** `Infeasible` counted as a failure, which shows no difference.

**Fix.** If all three are infeasible while that worker can evaluate the reference, the record is refuted.

**Test.** `tests/peer/test_records.py`.

**Cost.** Two evaluations of the reference for each such fluke.

**What is left.** A record whose repeats all fail is still listed (`tests/known_issues/test_unconfirmed_scores.py`). Dropping it would lose true results that are near the timeout or the limit of memory, and every record of a problem that deletes its parents' files.
