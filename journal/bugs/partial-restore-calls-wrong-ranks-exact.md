# A partial restore called wrong ranks exact

**Found by** a model that tested the operator's tools.

**How it showed.** After `restore --partial` of a half-imported run, 1,000 ranks were exact, though over 70 better leaders were missing.

**Cause.** The restore had its own, shorter rule for what is exact.

**Fix.** `Seal.board_for` and `Seal.exact_to` share one rule.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** If a backup cannot bound what it lacks, its restored ring never calls a rank exact.
