# After a kill, infeasible structures were evaluated and counted twice

**Found by** a model that tested real processes, with 40% of the structures infeasible and three kills of the whole ring.

**Cause.** A resume counted each failure in the spool, and left its child waiting. That is right for an error, which the crash may have caused, but `Infeasible` is the problem's answer. The job's number cannot find the child either, since a child may get its job after the last commit.

**Fix.** A spooled failure names its structure, and an infeasible or pruned child waits no longer. A child whose evaluation raised is still tried again, and both tries count.

**Also found, by reading.** An evaluation that a notice had interrupted was counted from the spool as a failure. A running peer does not count it, and now a resume does not either.

**Tests.** `tests/peer/test_salvage.py`, and `test_a_spooled_failure_names_its_structure` in `tests/host/test_evaluator.py`.

Release 0.3.0 spooled failures without ids, in the same version of the spool. So `made_since` still takes a missing id from the saved children, for a run that was killed and then upgraded.
