# A machine that woke from a suspend called an old `top` exact

**Found by** a model that tested the core under load.

**How it showed.** For up to 1.7 s after each wake from 15 s, `exact_to` was 100 while 11 to 52 results were missing. The suspend was played by SIGSTOP and a library that stopped `CLOCK_MONOTONIC`.

**Cause.** The age of the last poll was read off the peer's own loop, whose clock stands still in a suspend.

**Fix.** The age is told by [the ring's clock](../ring-clock.md), after the round trip that reads the best.

**Test.** `test_a_peer_that_wakes_calls_no_old_list_exact` in `tests/peer/test_old_answers.py`, also for a sleeper that is the hub.

**Cost.** Up to 5 bytes and one reading of the clock for each message sent or received. The first `top` after a wake reads the best twice.

## Beside peers that had all restarted

**Found by** a model that tested the fixes to the core.

**How it showed.** For up to 0.7 s after each of 4 wakes, a list that was 20 s old had `exact_to` 100 and lacked 7 to 32 results.

**Cause.** The ring's clock starts from 0 in each process. The others were all behind the sleeper, so their answers did not move its clock.

**Fix.** Such a restart [begins a new era](../ring-clock.md#when-the-clock-loses-count) of the clock.

**Test.** `tests/peer/test_waking.py`, also for a sleeper that was retired, and after earlier power cuts.

**Cost.** 1 to 9 bytes a message. After a power cut, the first `top` may wait for a poll.
