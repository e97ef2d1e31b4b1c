# Infeasible repeats decided the best of a noisy search

**Found by** reading the code, and then with a noisy function that returned `Result(0.0, violation=excess)` whenever a noisy limit was broken. Its feasible scores were all above 9, but in 2 of 2 runs `best.fitness` was 0. With `raise Infeasible` in that place, it was 9.43.

**Cause.** When the leaders were evaluated again, every result went into the mean, with a violation or without.

**Fix.** A repeat with a violation is in no mean, like one that raises `Infeasible`. This also holds for `evoring reevaluate` and `export --reevaluations`.

**What is left.** The winner has the best mean of its feasible repeats, however few those are: in one run 14 of them were infeasible. `minimize` says how many. The default budget gives most leaders one repeat, which is too few to rank them by how often they are feasible.

**Test.** `test_a_repeat_with_a_violation_is_in_no_mean` in `tests/optimize/test_measured_violations.py`.
