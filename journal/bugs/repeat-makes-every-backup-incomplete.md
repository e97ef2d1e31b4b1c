# A repeat made every backup incomplete

**Found by** a model that tested fronts and niches.

**How it showed.** After one partition, a ring that served all its elites could not be backed up.

**Cause.** An index log still named a result under its structure's id, when its holders had made a repeat of it.

**Fix.** The seal names it as the repeat. A repeat that really is missing now makes a backup incomplete, which it did not before.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** None.
