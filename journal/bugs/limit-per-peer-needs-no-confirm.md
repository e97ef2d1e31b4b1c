# A limit that ended the run at once needed no `--confirm`

**Found by** a model that tested the ring's controls.

**How it showed.** One peer was done under an earlier `evaluations_per_peer`. A limit that all the others had passed was accepted, and ended the run.

**Cause.** The least count was taken over all members, including those that were done.

**Fix.** Until the finish, it is taken over the members that are not done.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** None.
