# A ring that had just grown denied an entry, or acknowledged one with two copies

**Found by** the simulator's random scenarios with changing members (seeds 8708469 and 8702871).

**How it showed.** After the only voter was wiped, an acknowledged entry got a sure 404. Another entry was acknowledged with two holders.

**Cause.** A ring was founded by one voter, and an empty disk was [a voter of an imaginary ring](empty-peers-retire-the-ring.md). The second entry was written in a ring of two and answered just after it grew, which the model that traced it counted as the checker's fault.

**Fix.** All founders vote, an empty peer answers nothing, and a sole voter waits for the other members. The sender of a write counts the holders itself.

**Test.** `test_a_sole_voter_waits_for_the_members_that_may_have_become_voters`, `test_no_best_is_shown_after_most_disks_were_lost_until_an_operator_accepts_that` and `test_a_write_that_its_coordinator_gave_too_few_copies_is_not_acknowledged`.

More is in [A run is founded once](../found-once.md) and [Checking a ring whose members change](../checking-membership.md).
