# The threads of one evaluation got different folders

**Found by** a model that tested how problems are run.

**How it showed.** Up to 150 of 150 scores lacked folds.

**Cause.** A second thread or fork took the first one's lock for another machine's.

**Fix.** They open the folder in turn, and share its number.

**Test.** `tests/host/test_trial_of_many_threads.py`.

**Cost.** None.
