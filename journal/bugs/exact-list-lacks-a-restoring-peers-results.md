# An exact list lacked the results of a peer that was restoring its state

**Found by** the outside check, in `all-full-then-killed` on busy cores. [Two earlier runs](../open-failures.md) also lacked a result whose finder had just restarted.

**How it showed.** `top` called 100 ranks exact and no peer unreachable, and lacked four results that were 45 s old. Their finder had been up for 3 s, and sent them half a second later.

**Cause.** A restarted peer answers polls before it has read its saved outbox, and so reported that nothing was waiting. It did that for as long as the restore took, which can be minutes.

**Fix.** A peer that has been restoring for 1.5 s says so, as if a result had waited so long for its copies. An earlier poll holds for 3.3 s, so no rank is exact 5 s after the restore began, which is P8's limit. The first fix waited 4 s, and so left a list exact for up to 7.3 s. A list without exact ranks no longer counts a peer as unreachable that has answered a later poll.

Saying so at once was rejected, without a trial: among 600 peers some are always restarting.

**Test.** `test_no_rank_is_exact_5_s_after_a_slow_restore_began` and the next in `tests/peer/test_exact_ranks.py`.

**Cost.** No exact ranks during a slow restore. In the run that showed it, the finder had answered for only 3 s, which P8 allows. That run would pass no better: its checker counts a peer as up from its launch, which took 7 s.
