# A peer that got nothing done was called healthy

**Found by** a model that read the code for faults.

**How it showed.** A machine passed UDP but not TCP. After 60 s it had no copy of its state and 300 results in its outbox, and every peer said "Running, and healthy". Several other hangs showed the same words.

**Cause.** Each obstacle stood for a cause that somebody had foreseen.

**Fix.** Each peer judges itself by progress, and its row tells the ring. The obstacle `no_progress` names a peer that has had no fresh copy, or delivered none of its results, for 30 s; one that should work and has done nothing for 60 s; and one that is up while its row does not arrive. It also shows when every peer has a reason to rest and the run still does not finish. An evaluator that is busy gets three times `problem.timeout_s`, and a peer's own pause does not count.

**Test.** `tests/peer/test_no_progress.py`, also with evaluations of 200 s that must raise no alarm.

**Cost.** One more number in each row, and a look at the rows every 2 s. With the default timeout, an evaluator that hangs beyond the reach of that timeout shows only after 31 minutes.

**Tried and failed.** Counting any child in flight as activity hid a breeder that had hung with jobs unsent, so only jobs that the evaluator has count. Judging an evaluation by the longest so far was rejected, since a bred child may cost thousands of times what a random one does.
