# Forks and resumed searches compared only the first objective

**Found by** reading the code, and then with a function whose second objective used a price from a server. After the price rose a hundredfold, a fork kept every old score and `minimize` resumed. So the fronts had values that no structure now gives. With the same price in the first objective, `minimize` refused.

**Cause.** Both evaluate a few old results again, and compared only their fitness.

**Fix.** They also compare the other objectives, the niche and the violation. A fork that finds a difference scores everything again. `minimize` takes it for a change only if two more evaluations agree on the new figures. Otherwise a search whose second objective is a measured time could never resume.

**What is left.** A noisy search is still compared by its fitness alone, as are each machine's check and `evoring update`.

**Tests.** `test_samples_show_a_change_to_a_later_objective` in `tests/ring/test_forks_of_fronts.py`, and `test_a_change_to_a_later_objective_is_seen_but_its_noise_is_not_taken_for_one` in `tests/optimize/test_objectives.py`.
