# The same call ignored a ring that had been continued elsewhere

**Found by** a model that tested `minimize`.

**How it showed.** After `evoring continue invitation.toml`, the call returned the old 300 evaluations, while the ring had 700 and waited for it.

**Cause.** Nothing in the first machine's folder can show such a `continue`.

**Fix.** The call and the commands ask up to eight members before they trust a gathered result.

**Test.** `tests/results/test_gathered.py`.

**Cost.** About 2 s for each command, if the members' addresses are silent.
