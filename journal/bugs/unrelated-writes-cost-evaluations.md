# Writes of unrelated processes cost evaluations

**Found by** the outside check, after [the move to the real folder](../real-folder.md).

**How it showed.** Its short scenario broke P2 in 3 of 3 runs. Evaluations were thrown away and made again whenever a log or an export was written in the project.

**Cause.** Any undeclared write during a call counted as a possible clash.

**Fix.** For a problem that starts no program, a write counts only if Python has used the file or looked at it, or if the file was read after two writers or half written.

**Test.** `tests/host/test_who_used_a_file.py::test_what_unrelated_processes_write_in_the_project_costs_no_evaluation`.

**Cost.** Workers wrap `os.stat`. A problem that starts programs can still lose an evaluation to such a write.
