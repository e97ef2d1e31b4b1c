# `rescore` excused a machine's other objectives

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A repeat agreed, though its machine gave the same weights half the second objective.

**Cause.** Only the fitness was compared.

**Fix.** A figure that `rescore` repeats for this machine's result must repeat for the run's too.

**Test.** `tests/host/test_rescored_figures.py`.

**Cost.** None.
