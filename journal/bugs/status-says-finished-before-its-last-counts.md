# `status` said "finished" before its last counts came

**Found by** a model that worked on the code.

**How it showed.** The last line of `run` gave 797 evaluations for 846. After a first fix, a simulated ring of 24 with a slow token still gave 30 for 288.

**Cause.** The finish reaches every peer at once, and the counts travel with the token. The first fix asked 8 peers and then waited 2 s for the token, whose lap takes 6 s in a ring of 600.

**Fix.** A peer that is asked for the status of a finished run polls for the last rows that it lacks. Peers answer for those that are down too, and a peer tells its row to three others as soon as it is done.

**Test.** `tests/peer/test_last_counts.py` and `tests/peer/test_prompt_finish.py`.

**Cost.** One poll, and three messages a peer. The counts can still be short if a peer's row is with nobody in reach.

**Tried and failed.** Saying "running" until the counts are there was rejected, since launchers exit soon after the finish, and a client might never see it.

## After a restart

**Found by** the outside check: `finish-under-churn` once had 3,008 evaluations for 3,017, at a peer that had just restarted. The reference allowed a short count, but only for a peer that is down, so the check was right.

**Cause.** A peer never asked for its own row, which its disk may lack. Nobody answered for a peer that was up but had no row yet. And a peer that had just started could poll before it knew of anybody. That run's record was not traced; a simulated restart gave 200 for 240.

**Fix.** A peer first catches up, for at most 1 s. It then asks each peer for its own row, and all peers for any that is still lacking. The wait of 2 s grows with the slack, as it was too short on a full core.

**Test.** `tests/peer/test_counts_after_a_restart.py`.

**Cost.** While a row is with nobody in reach, each status of a finished run polls. The count can also rise after the finish, if a peer that lost its disk finds more of its work late; one run of `crowded-reads` showed that.

**Since then** a [census](../census.md) has replaced this poll. The tests stay.
