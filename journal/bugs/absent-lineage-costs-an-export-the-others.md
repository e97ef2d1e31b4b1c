# One lineage's absent weights cost an export of pitch the others

**Found by** a model that read the code.

**How it showed.** With a mock of a ring that could not reach the weights of the second and third of five lineages, a live export collected only the first, with no note. An export of stopped folders failed altogether if one lineage's file was missing.

**Cause.** The error ended the loop over the lineages.

**Fix.** Both leave out only that lineage, and a note counts those that are left out. A live export waits only for the first of them.

**Test.** `tests/results/test_absent_lineages.py`.

**Cost.** A few more requests for each such lineage.
