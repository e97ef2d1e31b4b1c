# A paused peer whose wall clock was behind called an old `top` exact

**Found by** a model that tested the core under load.

**How it showed.** With a clock 30 s behind and a pause of 15 s, `top` was exact for about a second after the wake, and lacked 6 to 58 results.

**Cause.** A poll's outcome that had waited in the socket was aged by the difference of two wall clocks. At a receiver that is behind, that makes it younger.

**Fix.** Outcomes are stamped by [the ring's clock](../ring-clock.md). No wall clock is used.

**Test.** `test_a_peer_that_wakes_calls_no_old_list_exact` in `tests/peer/test_old_answers.py`.

**Cost.** As for [a suspend](suspended-machine-calls-old-top-exact.md).
