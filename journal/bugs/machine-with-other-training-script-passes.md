# The hash left out the training script, late imports and much data

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** A newcomer to a noisy or slow run had another `train.py`, other data outside the project, or another 46th shard. It was verified without an evaluation, and its false score was the best for good. If `init`'s five structures were all infeasible, a noisy run had no hash at all.

**Cause.** The hash took `.py` files only from the loading, data only from the problem's folder, and 32 files from evaluations. `init` hashes a slow problem before any evaluation has opened anything. A slow run took an equal hash for proof.

**Fix.** The hash follows the scripts and modules that the source names ([at first too few](machine-with-other-model-package-passes.md), and [too many](editing-an-unrelated-script-stops-a-noisy-run.md)), and the files that those name, and the worker looks at those scripts at each evaluation. Up to 1,000 files are watched. In a noisy or slow run each peer notes the digests of what its evaluations read; a newcomer asks for them, and a file that differs changes its hash. Founders compare a file when they first read it, though [at first not one that arrived late](data-that-arrives-late-is-never-compared.md). A newcomer also repeats a result, unless that takes over 10 minutes. `init` records the hash unless a problem without noise only fails.

**Test.** `tests/ring/test_noisy_inputs.py` and `tests/peer/test_check_blind_spots.py`.

**Cost.** A newcomer to a run with evaluations of 10 s to 10 minutes pays one, and joins only then. One to a noisy or slower run waits up to 2 s for its seeds. The run file has a digest for each file. The first result that has read a new file waits as long. Data that only another program opens, and that no script names, is still unseen in a noisy run. Two founders that first read a file within one round trip do not compare it.

**Tried and failed.** Considered and rejected: a repeat for every newcomer, as a machine that is lent for less than one evaluation would never join; and hashing every folder that the source names, as some hold outputs.
