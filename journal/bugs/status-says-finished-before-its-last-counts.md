# `status` said "finished" before its last counts came

**Found by** a model that worked on the code.

**How it showed.** The last line of `run` gave 797 evaluations for 846. After a first fix, a simulated ring of 24 with a slow token still gave 30 for 288.

**Cause.** The finish reaches every peer at once, and the counts travel with the token. The first fix asked 8 peers and then waited 2 s for the token, whose lap takes 6 s in a ring of 600.

**Fix.** A peer that is asked for the status of a finished run polls for the last rows that it lacks. Peers answer for those that are down too, and a peer tells its row to three others as soon as it is done.

**Test.** `tests/peer/test_last_counts.py` and `tests/peer/test_prompt_finish.py`.

**Cost.** One poll, and three messages a peer. The counts can still be short if a peer's row is with nobody in reach.

**Tried and failed.** Saying "running" until the counts are there was rejected, since launchers exit soon after the finish, and a client might never see it.
