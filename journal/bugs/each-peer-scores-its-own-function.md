# Each peer scored its own function

**Found by** a model that tested the evaluators.

**How it showed.** A constructor drew its validation split without a seed. Three peers scored three functions for 11,500 evaluations, and `run` exited 0.

**Cause.** Both repeats of the reference came from one process, so they agreed. The first result then counted as a fluke, and the run began with no reference. One failed repeat did the same.

**Fix.** Each repeat loads the problem anew. Any two loads that agree give the reference, and otherwise the run is refused. A repeat may take 10 s longer than three evaluations, where it had 3.5 s.

**Test.** `tests/results/test_reference_repeats.py`.

**Cost.** One more load after a repeat that differs. A repeat that times out still leaves the run without a reference, like a slow problem.
