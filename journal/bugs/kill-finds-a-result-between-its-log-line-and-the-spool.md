# The checker demanded a result whose function had not yet returned

**Found by** timed drills with burnt evaluations on pinned cores: 3 of 12 failed the check of P2.

**How it showed.** A killed peer had `resumed` without one result that its fitness function had logged as finished.

**Cause.** The checker's. A real function writes its log line and then returns, and only then can the evaluator put the result into the spool. The simulator does both in one step, and the checker assumed that of drills too.
From the line to the start of that write, 5,108 burnt evaluations on a loaded machine took 0.26 ms in the median, 2.6 ms at the 99th percentile and 29 ms at most.

Of 84 kills on pinned cores, 3 lost a result. Each was the last of its process, logged 0.15 ms before the signal or 12 ms after it. That is more often than the window's length explains.
Probably a dying peer gets the shared core, and so ends its evaluator, just when that one waits for the spool's thread. The logs of the first three drills are gone.

**Fix.** After a SIGKILL of a real process, the checker lets one result for each evaluator be missing, if that many were logged in the last 0.25 s. Simulations and SIGTERM get no such allowance.
The log does not name the evaluator, so with several the checker only counts.

**Test.** `test_a_kill_may_take_only_what_each_real_function_was_about_to_return` in `tests/proving/check/test_restarts.py`. These drills of 4 real peers, with slept evaluations, were run once:

| Changed for the drill | Kills that lost a result | P2 |
|---|---|---|
| The function waits 0.1 s after its line; the old checker | 9 of 9 | Breached |
| The same, with the new checker | 8 of 9 | Kept |
| The peer ignores its spool | 9 of 9 | Breached |
| The peer drops the spool's last entry; evaluations of 0.6 s | 4 of 8 | Breached |

**Cost.** With evaluations under 0.25 s, a drill would miss that last fault.

## The allowance is gone

It excused far more than the window that it was for. The fitness log now has a second file for each worker, which names the latest evaluation until the spool has been written. The checker excuses only
what that file names after a kill. A line for each write would have doubled the log. The test is now `test_a_kill_may_take_only_what_is_logged_as_not_yet_spooled`.
