# `top` called a list exact that lacked leaders

**Found by** the simulator's random scenarios (seed 8801212), and a model that reviewed the release.

**How it showed.** With five neighbours of 20 killed and retired, the final `top` lacked leaders and called all 200 ranks exact, in 6 of 6 tries. A full archive of 0.2.0 was called exact to 1,000, with 958 of those missing.

**Cause.** The ranking was a hub's cache, guarded by three witnesses. Hubs move with every change of the members, so what they remembered was lost with no disk failing.

**Fix.** Every peer keeps an index of the leaders, and the exact ranks end above one that is lost. The gap of 0.2.0 is a fact of its own.

**Test.** `test_leaders_that_are_lost_with_their_holders_stay_listed_and_end_the_exact_ranks` and `test_a_full_archive_of_the_last_release_is_not_called_exact_below_its_best`.

More is in [The index of the leaders](../index-of-leaders.md).
