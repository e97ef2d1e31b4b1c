# A fork of a backup mixed old and new scores

**Found by** a model that tested the operator's tools.

**How it showed.** One structure read an undeclared file, which was then corrected. The fork kept 11.5 as its best, where the true score was -8.5.

**Cause.** Only the command asked what the old peers had seen, and only of folders.

**Fix.** Each inventory says whether its peer saw an undeclared input. The seal keeps that, a restore passes it on, and the import itself heeds it. Inherited rows that lose their score lose their objectives and niche too.

**Test.** `tests/ring/test_chains.py`.

**Cost.** A backup of 0.4.0 does not say, so a fork of it, or of a run restored from it, scores everything again.
