# A fork that was still importing called its ranks exact

**Found by** a model that tested the operator's tools.

**How it showed.** `top` called 40 ranks exact while it lacked 37 better leaders of the old run. `export` on a machine that was joining did too, and did not say that it was incomplete.

**Cause.** `top` took the import into account only for a restore. `export` learned of the import from the status of any peer, and one that has not joined knows nothing of it.

**Fix.** `top` calls no rank exact while any import is open. `export` asks a member, also for the settings that it records. The first version also did so in a run that an operator had stopped in mid-import. Two simulated scenarios showed that this broke P8's exact list at the finish, so a finished fork ranked what it had imported. [That was a bug too](stopped-fork-calls-ranks-exact.md).

**Test.** `tests/ring/test_half_imported_forks.py` and `tests/results/test_incomplete.py`.

**Cost.** A fork that scores everything again has no exact rank either until its import ends.
