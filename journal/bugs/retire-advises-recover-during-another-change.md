# `retire` advised `recover` in a healthy ring, during another change

**Found by** the simulator, with seed 131005254.

**How it showed.** Two commands were given at once. One was refused with "this peer reaches 2 of 5 members", and the advice to run `recover`, though all five were up.

**Cause.** A quorum round ends at the first answer that has a later config. `retire` took those who had answered by then for all who were in reach. So did `recover`, which then asked to be tried again.

**Fix.** Both repeat the round if the config has changed under it.

**Test.** `test_a_retire_that_meets_another_change_is_not_told_to_recover`.

**Cost.** One more round in that case.
