# Forks and resumed searches compared only the first objective

**Found by** reading the code, and then with a function whose second objective used a price from a server. After the price rose a hundredfold, a fork kept every old score and `minimize` resumed. So the fronts had values that no structure now gives. With the same price in the first objective, `minimize` refused.

**Cause.** Both evaluate a few old results again, and compared only their fitness.

**Fix.** They also compare the other objectives, the niche and the violation. A fork that finds a difference scores everything again. `minimize` takes it for a change only if two more evaluations agree on the new figures. Otherwise a search whose second objective is a measured time could never resume.

**The other checks.** Each machine's check, `evoring update` and a noisy `minimize` had the same gap, and the run's reference had no such figures to compare. It has them now. All three go figure by figure, so a measured time does not hide a change beside it. A figure counts as changed if three repeats agree on its new value; a noisy search needs 15, for half of its samples. The cost is one more evaluation in a check where a figure varies. Demanding that every figure repeats would be simpler, but would refuse every search with a measured time. A time that is rounded so coarsely that it repeats can still get a slower machine refused.

**What is left.** Rechecks between jobs and figures that vary have [their own page](rechecks-compare-only-the-first-objective.md). The figures are not compared where only `rescore` has made the fitness pass.

**Tests.** `tests/ring/test_other_traits.py`, `test_samples_show_a_change_to_a_later_objective` in `tests/ring/test_forks_of_fronts.py`, and `test_a_change_to_a_later_objective_is_seen_but_its_noise_is_not_taken_for_one` in `tests/optimize/test_objectives.py`.
