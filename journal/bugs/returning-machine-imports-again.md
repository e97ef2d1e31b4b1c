# A machine that had left a fork imported its old folder again at each return

**Found by** a model that tested the operator's tools.

**How it showed.** With `--leave-on-exit`, each return spent evaluations on results that the ring had imported long before.

**Cause.** A peer reads its own old folder unless its state says that it has. A machine that returns has a new id, and so a new state.

**Fix.** If the ring has read that folder and no longer owes it, the states on the peer's disk count too, such as that of its last id. The folder's digest must be the same, so one that has changed is still read.

**Test.** `test_a_machine_that_has_left_and_returns_does_not_import_again`. The finder's script was not kept.

**Tried and failed.** At first that held only once the whole import had ended. A model that tested the fix saw each return spend 9 to 14 evaluations while another folder was awaited.

**Cost.** None. A machine that returns with an empty disk still imports again.
