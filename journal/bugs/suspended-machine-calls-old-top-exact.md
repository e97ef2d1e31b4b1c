# A machine that woke from a suspend called an old `top` exact

**Found by** a model that tested the core under load.

**How it showed.** For up to 1.7 s after each wake from 15 s, `exact_to` was 100 while 11 to 52 results were missing. The suspend was played by SIGSTOP and a library that stopped `CLOCK_MONOTONIC`.

**Cause.** The age of the last poll was read off the peer's own loop, whose clock stands still in a suspend.

**Fix.** The age is told by [the ring's clock](../ring-clock.md), after the round trip that reads the best.

**Test.** `test_a_peer_that_wakes_calls_no_old_list_exact` in `tests/peer/test_old_answers.py`, also for a sleeper that is the hub.

**Cost.** Up to 5 bytes and one reading of the clock for each message sent or received. The first `top` after a wake reads the best twice.
