# The hash left out modules in packages, and mapped data

**Found by** a model that tested the fixes to the check of fitness.

**How it showed.** A newcomer to a noisy run had another `net/model.py`, another module beside `scripts/train.py`, or other data under `np.memmap`. Its false score was the best for good.

**Cause.** A module was sought only as `NAME.py` in the problem's folder. Mode `r+`, the default of `np.memmap`, counted as writing.

**Fix.** Imports are followed through packages, relative imports and a script's own folder. A file in mode `r+` is data until it changes under a worker. `minimize` had the same mistake, and now evaluates old results again if such a file has changed.

**Test.** `tests/host/test_unrelated_files.py`, `tests/optimize/test_mapped_data.py` and `tests/ring/test_noisy_outputs.py`.

**Cost.** A `stat` of each such file for each evaluation. One that is edited under a running peer is taken for an output, and checkpoints are not held to it. A module that a script finds through its own `sys.path` is still unseen.
