# A stopped evaluator blocked the turns of all others

**Found by** a model that tested the move to the real folder.

**How it showed.** With one of three peers stopped, the others made no evaluation in 30 s.

**Cause.** It held the lock, or a place in the queue.

**Fix.** Waiters end it after 10 s. Its turn could not simply pass on, since it may wake and write.

**Test.** `tests/host/test_who_used_a_file.py`.

**Cost.** Its evaluation is made again. An evaluator of another run, or in a frozen cgroup, is still waited for.
