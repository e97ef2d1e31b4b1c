# An evaluation that signalled its own group waited 5 s, or timed out

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** A shell script of 0.1 s ended its helpers with `kill 0`. Three peers made 12 evaluations in 25 s, against 606 without it. With a timeout of 3 s they timed out.

**Cause.** [The fix for Slurm's SIGTERM](requeue-fails-evaluations-that-run-a-program.md) made a worker that got the signal wait 5 s for a notice. It did so at every evaluation, inside the timeout.

**Fix.** The wait no longer counts towards the timeout. After a signal that no notice followed, the worker waits a tenth of the time since then, from 50 ms to 5 s.

**Test.** `tests/host/test_own_signals.py`.

**Cost.** Such a problem waits 5 s once in each worker, and then a tenth of each evaluation's time or 50 ms. A real notice that comes later than that is missed by the evaluation under way.

**Tried and failed.** The signal's sender would tell the cases apart. Python gives it only for a blocked signal, and the evaluation's programs would inherit the block.
