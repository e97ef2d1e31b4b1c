# A file that the function had asked for could be added unseen

**Found by** a model that listed the known limits.

**How it showed.** A function with `os.path.exists` resumed, and mixed two functions' scores.

**Cause.** Python has no audit event for that.

**Fix.** In the evaluators, `os.stat` reports a failed read if the user's code has asked.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** One more call of Python for each `stat`. Still only 64 such files are noted.
