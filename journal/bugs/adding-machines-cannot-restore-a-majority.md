# With most machines gone, the documented remedy could not work

**Found by** a model that reviewed the release, and the simulator's random scenarios with changing members (seeds 8701054, 8703831 and 8703228).

**How it showed.** With 84 of 148 machines gone, the advice was to add machines. Other refusals named no way out.

**Cause.** A join needs a majority too.

**Fix.** `evoring recover` gives the absent up, and refusals name it. The simulated operator runs only the commands that `status` and refusals name.

**Test.** `test_the_rest_work_again_and_the_losses_are_counted` and `test_a_ring_that_has_lost_its_majority`.

More is in [Recovering a ring that has lost its majority](../recover.md).
