# The first machine of a rescoring was turned away, so no other heard of it

**Found by** the model that gave the pitch search its rescoring, with three launchers that shared no snapshots and named each other with `--join`. The operator's machine went over, and the command exited with 1 after 45 s. The other two stayed in the old run.

**Cause.** A launcher fetches the word from a peer that has gone over. But that peer's seeds were still of the old run, and refused it at the handshake, before it served anything.

**Fix.** A refusal by the run that this one is a rescoring of counts as silence.

**Test.** `test_a_seed_that_has_yet_to_follow_does_not_turn_the_first_machine_away` in `tests/results/test_next_run.py`.
