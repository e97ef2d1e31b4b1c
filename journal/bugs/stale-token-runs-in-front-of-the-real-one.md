# A stale copy of the token went round beside the real one

**Found by** the simulator, with seed 7100001252 on `37ffce5`.

**How it showed.** Two of 39 peers held the token at once, for over 20 s after the last fault. No answer was wrong, but every poll was made twice.

**Cause.** A peer offered the token to paused peers, and then took it round 18 laps alone. When they woke, one took up the old offer, eight places in front of the real token. A copy was dropped only by a peer that
had held the token at a later point, or after a failed pass. This one was most of a lap from such a peer.

**Fix.** Before its own heartbeat, a holder drops its copy if the latest heartbeat shows that the token has gone further. Checking only at the pass was tried first. The seed then passed, but the test did not:
both holders send their heartbeats on the same tick, and pass before they hear each other.

**Test.** `test_a_copy_that_is_laps_behind_is_dropped_though_it_runs_in_front_of_the_token`.

**Cost.** If the real token is lost just after that heartbeat, the ring replaces it as usual, where the copy would have served.
