# A new evaluator rewrote prepared data under running evaluations

**Found by** a model that compared runs with plain Python.

**How it showed.** A module wrote `prepared.csv` as it loaded, and one structure in 19 failed. With that file in `outputs` or outside the project, 19 of 161 archived scores were wrong, and the run ended with a best below the true minimum.

**Cause.** Each failure loads the problem again, which emptied the file while others read it. Loads took turns only for files that are watched.

**Fix.** In part. A load also takes a turn if an unwatched file that it has opened for writing, or given to a program, has changed. The user's cache remembers that for the folder, so it outlasts an update. Temporary files, empty ones, libraries' hidden caches and new files that stay open do not count.
At first every such load took one, and a run that only saved its settings needed 111 s instead of 24. So a load that neither reads the file nor starts a program only watches it. Loads take turns from the first read on.
An evaluation that meets that read is made again, so one `cat` threw away 4 of 4 running evaluations with their checkpoints, as a model that tested the fix found. In `78f5bb1a` each load left a mark while it ran, and an evaluation was made again only if a read may have met a write. That [gave a wrong score](overlapping-loads-spoil-an-output.md), so it was undone, but for its check of mapped files.
Taking the turn at the moment of the write was not built: a load that holds the user's own lock would wait for another that waits for that lock. Nor does every load that starts a program take one, since each failure would then idle a machine for the sake of a `git rev-parse`.
So it remains for a file that only native code or a program knows by name, for a database, and between machines that share the file.

**Test.** `test_a_new_evaluator_prepares_no_file_while_others_read_it` and `test_a_first_read_of_a_file_that_is_half_prepared_is_in_no_score` in `tests/host/test_ordinary_work.py`. `test_a_look_at_what_the_load_has_saved_costs_no_evaluation` is in `tests/host/test_untouched_project.py`.

**Cost.** The first such load in a folder is made twice. They run one at a time, and each waits for the machine's running evaluations, while new ones wait for it. A look at the file by the user counts as a read only if the problem has programs or helpers, or native code without fanotify. Otherwise the audit hook and fanotify show that the reader was another. To keep every evaluation that no load has overlapped would not do, since earlier loads may have spoilt the file.
