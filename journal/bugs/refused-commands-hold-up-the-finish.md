# A command that was refused again and again held up the finish

**Found by** a model that traced a failing random scenario, in which retired peers stayed members.

**How it showed.** In the simulator, a client repeated a `drain` twice a second, which the ring refused. The run was stopped, and did not finish while that went on.

**Cause.** A command is judged against the agreed config, so it makes its Paxos promise before it is refused. The finish and the token holder's removals give way for 2 s to any promise, and so never got a turn.

**Fix.** They stop giving way once promises have kept coming for 12 s without a proposal, which is longer than any one change is tried.

**Test.** `tests/peer/test_refused_changes.py`.

**Rejected without a trial.** Judging a command before its promise would cost each a further round, and a refusal would no longer void an earlier try that is half accepted.
