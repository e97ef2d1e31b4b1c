# A limit on a measured time passed for a changed function

**Found by** giving `violation=max(0, seconds - limit)`, with busy loops on the search's core, and then ending those loops. `minimize` refused to resume: in 1 of 3 calls if 12% of the results were infeasible, and at the first call if all were. After an `init` on the busy core, a peer was refused on the idle one.

**Cause.** A figure counts as changed if three repeats agree on its new value, which a measured time never does. But every repeat within the limit gives exactly 0.

**Fix.** Once a violation has been seen to vary, by `init` or by a peer's check, the reference results are kept with a violation of 0. A repeat then either agrees or varies. A violation that repeats is compared as before, so a machine that lacks a constraint is still refused.

`minimize` has only one measurement of each old result. So it takes no violation that has gone for a change, and none that varies: an excess over a limit can change by any factor. If it misses a looser limit in that way, no infeasible result is listed.

**What is left.** If an evaluation takes over 10 s, the first results are not repeated at once. A machine can then still be refused if both of them broke the limit, it meets the limit, and no check has come between.

**Tests.** `tests/optimize/test_measured_violations.py`, `tests/results/test_reference_violation.py`, and `test_a_violation_that_has_varied_may_be_gone_after_a_restart` in `tests/peer/test_evaluator_check.py`.
