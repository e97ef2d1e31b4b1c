# A slow run did not test a member that returned in another environment, nor any newcomer above 10 minutes

**Found by** a model that tested the clients.

**How it showed.** With evaluations of 11 s, a member was restarted with another environment variable. It was verified without an evaluation, and its score was the best for good.

**Cause.** A machine with the run's hash was tested only on a new data folder, and only if an evaluation took under 10 minutes.

**Fix.** Any new machine or environment repeats one of the first results. Above 10 minutes a newcomer now does too. A returning member, or any machine whose evaluations use `trial()`, then does so after its first result.

**Test.** `tests/peer/test_check_of_slow_runs.py`.

**Cost.** One evaluation at each start on another host, in another environment, or with data that was staged again. A newcomer without checkpoints that lives for less than two evaluations contributes nothing.

**Tried and failed.** Testing every machine first was rejected; see [what is left](../one-fitness.md#what-is-left).
