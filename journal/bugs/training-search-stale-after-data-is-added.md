# minimize returned an old answer for a training function whose data had changed

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A function used `trial()` and took 10 s. A file was added to its folder, or its database or its `train.py` changed. The same call returned a loss of 0.02 where the truth was 34.

**Cause.** For such a function no old result was evaluated again, and nothing said so. The hashes see only files that Python opens.

**Fix.** Old results are evaluated again unless that would take over 10 minutes. Even then they are, if a folder that the function listed, a SQLite database that it opened, or a file that it named to a program has changed. A note says which was done.

**Test.** `tests/optimize/test_whole_answers.py`.

**Cost.** Up to 10 minutes at each resume of a training search, and more after such a change. Beyond 10 minutes, data that only another program or native code finds is still unseen.

**Tried and failed.** Considered and rejected: taking a changed folder or database for a changed function. They change for other reasons, and the search would begin anew.
