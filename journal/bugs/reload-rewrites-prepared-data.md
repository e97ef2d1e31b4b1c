# A new evaluator rewrote prepared data under running evaluations

**Found by** a model that compared runs with plain Python.

**How it showed.** A module wrote `prepared.csv` as it loaded, and one structure in 19 failed. With that file in `outputs` or outside the project, 19 of 161 archived scores were wrong, and the run ended with a best below the true minimum.

**Cause.** Each failure loads the problem again, which emptied the file while others read it. Loads took turns only for files that are watched.

**Fix.** In part. A load also takes a turn if an unwatched file that it has opened for writing, or given to a program, has changed. The user's cache remembers that for the folder, so it outlasts an update. Temporary files, empty ones, libraries' hidden caches and new files that stay open do not count.
At first every such load took one, and a run that only saved its settings needed 111 s instead of 24. So a load that neither reads the file nor starts a program only watches it. Loads take turns from the first read on.
Every evaluation that met a read was then made again, so one `cat` threw away 4 of 4 running evaluations with their checkpoints, as a model that tested the fix found. Now each load leaves a mark while it runs, and the same inotify queue orders the marks and the reads. An evaluation is made again only if a read may have met a write. The file's own events could not show that, since a load may write it in several steps.
Taking the turn at the moment of the write was not built: a load that holds the user's own lock would wait for another that waits for that lock. Nor does every load that starts a program take one, since each failure would then idle a machine for the sake of a `git rev-parse`.
So it remains for a file that only native code or a program knows by name, for a database, and between machines that share the file.

**Test.** `test_a_new_evaluator_prepares_no_file_while_others_read_it` in `tests/host/test_ordinary_work.py`, with `test_a_look_at_what_the_load_has_saved_costs_no_evaluation` and `test_a_first_read_of_a_file_that_is_half_prepared_is_in_no_score`. `tests/known_issues/test_folders.py` shows what remains.

**Cost.** The first such load in a folder is made twice. They run one at a time, and each waits for the machine's running evaluations, while new ones wait for it. A look at the file by the user also starts the turns. It still costs the running evaluations if it may have met a write: if the file is open during a load, if a load was killed and left its mark, or if something else writes the file too.
