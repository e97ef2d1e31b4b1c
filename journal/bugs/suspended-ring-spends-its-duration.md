# A suspended ring spent its `duration_s`

**Found by** a model that tested restarts and the finish.

**How it showed.** Every process was stopped for 35 s, as a batch system does. The run then ended with "the run has lasted its 30 s", after 11 s of work.

**Cause.** The time was read off the monotonic clock, which goes on while a process is stopped.

**Fix.** A peer adds the time up each second, and counts a gap of over 2.5 s as one second. Peers still take on the highest count that they hear of, so the pause of some peers takes nothing off.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** A suspension still counts for up to 2.5 s. A ring in which every loop stalls for longer than that runs somewhat over its time.
