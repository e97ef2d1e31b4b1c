# An exact list lacked the results of a peer that was restoring its state

**Found by** the outside check, in `all-full-then-killed` on busy cores. [Two earlier runs](../open-failures.md) also lacked a result whose finder had just restarted.

**How it showed.** `top` called 100 ranks exact and no peer unreachable, and lacked four results that were 45 s old. Their finder had been up for 3 s, and sent them half a second later.

**Cause.** A restarted peer answers polls before it has read its saved outbox, and so reported that nothing was waiting. It did that for as long as the restore took, which can be minutes.

**Fix.** A peer that has been restoring for 4 s says so, and no rank is then exact, as for a peer that is silent for so long.

Saying so at once was rejected, without a trial: among 600 peers some are always restarting.

**Test.** `test_no_rank_is_exact_while_a_peer_that_is_up_has_yet_to_read_its_results` in `tests/peer/test_exact_ranks.py`.

**Cost.** No exact ranks during a slow restore. The run that showed it was within those 4 s, so it would pass no better: its checker counts a peer as up from its launch, which took 7 s.
