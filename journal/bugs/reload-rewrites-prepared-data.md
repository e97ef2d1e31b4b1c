# A new evaluator rewrote prepared data under running evaluations

**Found by** a model that compared runs with plain Python.

**How it showed.** A module wrote `prepared.csv` as it loaded, and one structure in 19 failed. With that file in `outputs` or outside the project, 19 of 161 archived scores were wrong, and the run ended with a best below the true minimum.

**Cause.** Each failure loads the problem again, which emptied the file while others read it. Loads took turns only for files that are watched.

**Fix.** In part. A load also takes a turn if an unwatched file that it has opened for writing, or given to a program, has changed. The user's cache remembers that for the folder, so it outlasts an update. Temporary files, empty ones, libraries' hidden caches and new files that stay open do not count.
At first every such load took one, and a run that only saved its settings needed 111 s instead of 24. So a load that neither reads the file nor starts a program only watches it. The first evaluation that meets a read is made again, and loads take turns from then on.
Taking the turn at the moment of the write was not built: a load that holds the user's own lock would wait for another that waits for that lock. Nor does every load that starts a program take one, since each failure would then idle a machine for the sake of a `git rev-parse`.
So it remains for a file that only native code or a program knows by name, for a database, and between machines that share the file.

**Test.** `test_a_new_evaluator_prepares_no_file_while_others_read_it` in `tests/host/test_ordinary_work.py`. `tests/known_issues/test_folders.py` shows what remains.

**Cost.** The first such load in a folder is made twice. A look at the file by the user counts as a read. They run one at a time, and each waits for the machine's running evaluations, while new ones wait for it.
