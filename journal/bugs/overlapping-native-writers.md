# Two native writers that overlapped looked like one

**Found by** repeats of `test_native_code_that_shares_a_scratch_file_takes_turns` on a loaded machine.

**How it showed.** In one of five repeats, the 30 scores were not those of plain calls.

**Cause.** From reading: a clash needed a write after a close. A second writer that opens the file before the first has closed it shows none, since the kernel merges like events that follow each other.

**Fix.** No second writer needs to show. A file that is written during a call and then read by that evaluator needs a turn, and [fanotify tells who read it](../who-used-a-file.md). An earlier fix counted a write after a second opening, which still missed two writers whose every event was merged.

**Test.** `test_a_native_scratch_file_needs_a_turn_even_if_no_second_writer_shows` in `tests/host/test_changed_project.py`.

**Cost.** Without fanotify, a file that an unrelated process writes and reads in the project costs a repeat, and twenty evaluations in turn.
