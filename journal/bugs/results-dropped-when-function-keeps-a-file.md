# Good results were dropped when the function kept a file of its own

**Found by** a model that tested the clients.

**How it showed.** A function read a cache of scores and replaced it. Half of its results were called failures, and were missing from `top`.

**Cause.** Every file that was read counted as an input, and a result was refused unless the check saw the same state of it. The check that tests workers instead of results had ended the loss. But a file that is written as a draft and renamed still passed for data: 120 results took 472 calls, and `minimize` refused to resume, as "another function".

**Fix.** The target of a rename counts as written, in the evaluator's fingerprints and in `minimize`'s list of data files. Both read the audit event through one function.

**Test.** `tests/optimize/test_kept_files.py`.

**Cost.** None that is known. A data file that the problem itself replaces is no longer watched, as one that it opens for writing never was.
