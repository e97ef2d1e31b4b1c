# Rounds slowed down with every id ever given, and the event log blocked the loop

**Found by** a model that reviewed the design.

**How it showed.** Merging one round of 600 members took 317 ms after 540,000 ids. On a slow disk, 100 retirements held the loop for 4.9 s.

**Cause.** A set of peers had a bit for every id. The loop waited 50 ms for each milestone to be written.

**Fix.** A set is a mask for each block of 1,024 ids that has members. The database's thread waits for the log, and the loop for nothing.

**Test.** `tests/peer/test_peer_sets.py`, `test_a_peer_forgets_the_members_that_have_gone` and `test_milestones_on_a_stalled_disk_hold_up_neither_the_caller_nor_for_long_the_database`. In turn, they fail with one mask for all ids, with former members' rows of progress kept, and with a caller that waits for each milestone.

More is in [The next members as one function](../next-config.md#sets-of-peers) and [A bug stops the peer](../crash-on-a-bug.md).
