# An edit that a long-lived solver loads between two calls reaches the scores

**Found by** a model that worked in the project of a real `evoring run` as a user would.

**How it showed.** The constructor started a shell solver, which read `gain.csv` once and then answered over a pipe. The user edited that file, and one peer was killed. The restarted peer counted about 50 scores from the edited data, in an exact run as in a noisy one. They still led `top` after the edit was undone.

**Cause.** `Activity.begin` drops the reads that came since the last call ended. The solver loads after the constructor has returned, and before the next call begins.

**Fix.** `Activity` keeps what happens to the snapshot's data after a call has ended, and the next call answers for it. If a program or a thread may have read an edit, that call is made again in a new process. Evaluators that were idle together count one read once.

**Test.** `test_an_edit_that_a_solver_loads_between_calls_is_in_no_score` in `tests/host/test_one_observation.py`.

**Cost.** If the problem starts programs, opening an edited file between two evaluations can repeat the next one. A read is still missed if inotify loses events between two calls.
