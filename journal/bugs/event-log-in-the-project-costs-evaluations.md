# An event log in the project counted as the problem's write

**Found by** a model that went through the known faults.

**How it showed.** With a problem that starts programs, a rotation of that file had an evaluation made again, in turn.

**Cause.** Evaluators did not know where `--events` led.

**Fix.** The peer tells them, and they watch neither that file nor its older parts. Other peers' logs, and exports, are [another process's writes](../who-used-a-file.md), which still cost a repeat if the problem starts programs.

**Test.** `test_the_peers_own_event_log_costs_no_evaluation` in `tests/host/test_changed_project.py`.

**Cost.** None.
