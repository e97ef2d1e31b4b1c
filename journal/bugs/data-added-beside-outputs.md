# A noisy `minimize` mixed scores if data was added beside its outputs

**Found by** a model that audited the promises.

**How it showed.** Scores of 1 to 2 and of 4 to 5 were mixed, with no error.

**Cause.** The listing of a folder with outputs was given up.

**Fix.** The forks log what they write. One that reads any other new file among its data gives no score, and the call raises. Between calls, such a file is a doubt.

**Test.** `tests/optimize/test_last_checks.py`.

**Cost.** Files that native code writes there and later evaluations read must be in `outputs`. So must files that a program makes only now and then, under names that no command has. If it makes such files from the first evaluation on, any file that comes while it runs counts as its own.
