# A finished search ignored start_from and points

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** `minimize` said "keeping 300 results", and returned none of them.

**Cause.** Neither is in a folder's name. The results were written to the folder, but a finished ring is not started, and so never took them.

**Fix.** A search that has finished, or has spent its budget, without them is passed over for the next folder. A `dir` of the user's is refused, with the advice to raise the budget.

**Test.** `tests/optimize/test_whole_answers.py`.

**Cost.** None.
