# The check's evaluations were in the fitness function's log, but not in `history` or `top`

**Found by** a model that ran the scripts of earlier bugs again.

**How it showed.** A function that logs its calls had 3,001 lines, and the history 3,000 rows with none said to be missing. In about one run in five, the extra structure was better than a rank that `top` called exact.

**Cause.** Each new machine evaluates the run's reference. That call went nowhere, and the reference was a random structure of `init` that the search never saw.

**Fix.** Every repeat is a row with the purpose `check` and the number 0. Those from before the peer has an id wait for it. The member with the lowest id takes the reference as its first random structure, so the search evaluates and ranks it like any other. Every other sample is a result of the run already.

**Test.** `tests/ring/test_checks_in_history.py`.

**Cost.** `history` has more rows than `status` has evaluations; `minimize`'s `history()` leaves the checks out. A machine that never joins writes no row. If the lowest member never breeds a random structure, as with a budget smaller than the ring, the reference is in the history only.

**Tried and failed.** At first `init` kept its fixed seeds. All runs of a problem then shared a structure, and a fork evaluated it anew in place of the imported result. Each run now draws its own; so a fork whose data files depend on the structure may score its results again needlessly. Rejected: posting the check's own result to the archive, which would list a result that no count has. Also rejected: every peer offering the reference, as they do seeds. Founders that cannot reach its owner yet would each evaluate it.
