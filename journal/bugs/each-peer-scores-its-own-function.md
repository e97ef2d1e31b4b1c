# Each peer scored its own function

**Found by** a model that tested the evaluators.

**How it showed.** A constructor drew its validation split without a seed. Three peers scored three functions for 11,500 evaluations, and `run` exited 0.

**Cause.** Both repeats of the reference came from one process, so they agreed. The first result then counted as a fluke, and the run began with no reference. One failed repeat did the same.

**Fix.** Each repeat loads the problem anew. Any two loads that agree give the reference, and otherwise the run is refused. A repeat may take 10 s longer than three evaluations, where it had 3.5 s.

**Test.** `tests/results/test_reference_repeats.py`.

**Cost.** One more load after a repeat that differs. A repeat that times out, or two that fail, still leave the run without a reference. Refusing after two failures was tried, and refused the problem of `test_a_peer_stays_in_the_ring_while_its_evaluator_spins_or_segfaults`, whose repeats raise outside a peer.
