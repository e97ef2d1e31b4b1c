# A peer with empty islands and no new structure bred and claimed without a rest

**Found by** a campaign of random scenarios (seed 66001304, `--elastic --peers 4-14`). It was never released.

**How it showed** In simulation, with 64 evaluators a peer and a space of 150 structures, there were 80,300 timers and messages in 0.1 s, and the storm did not pass.

**Cause** A peer with empty islands draws from the ring after 100 repeats, and a stuck one, after 2,000, also rests until its draw ends. Whether to rest was decided only when a draw began.
A peer that got stuck during the first kind of draw did not rest, for a second and as long as the draw then took.

**Fix** It rests from when it is stuck, whichever draw is under way.

**Test** `tests/peer/test_rest_when_stuck.py`. The seed now passes.

**Cost** None.
