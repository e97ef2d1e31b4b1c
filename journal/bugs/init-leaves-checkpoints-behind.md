# `init` left a folder of checkpoints behind when it gave up on a slow evaluation

**Found by** a model that tested the operator's tools.

**How it showed** Folders named `evoring-trial-*` stayed in the temporary folder.

**Cause** Outside a ring, a worker made its own scratch folder and removed it at its exit. A worker that is still evaluating is killed.

**Fix** `init`, `try` and `reevaluate` have their workers make it inside a temporary folder of the parent's.

**Test** `tests/results/test_scratch_folders.py`.

**Cost** None.
