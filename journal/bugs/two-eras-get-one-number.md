# Two eras of the ring's clock got one number, so a peer that woke called an old list exact

**Found by** a simulated test of waking, after unrelated changes had shifted its timing.

**How it showed.** A peer slept for 26 s while the four others restarted and retired it. For 0.3 s after it woke, it called a list exact that lacked all 20 leaders.

**Cause.** An era is numbered by the restarts so far, but each peer that begins it adds one. Five had taken it from 10 to 14, and the next four restarts made 14 again.

**Fix.** A restart counts for 16. The same run spun for ever on a negative slack, since the test turns a clock back. The slack is now at least 0.

**Test.** `tests/peer/test_eras.py`, and `test_waking.py`.

**Cost.** None.
