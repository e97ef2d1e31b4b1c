# A rescoring fork dropped a model whose structure its search had trained anew

**Found by** a model that tested the operator's tools.

**How it showed.** A noisy problem with `rescore` and 120 structures was forked with `--rescore`. Up to 6 archived models were never scored, and worse ones took their ids: 0.705 became 0.017.

**Cause.** So as to score nothing twice, the import took any result with the old id for the old result scored again.

**Fix.** If the old result has weights, another stands for it only if it has the same parents and, for a problem with `rescore`, the same weights. Otherwise the import asks the id's owner, which remembers its verdicts. A mark on each rescored result would be exact, but would change the stored format.

**Test.** `tests/results/test_fork_twins.py`.

**Cost.** A result with weights that the ring already has is fetched once more for each further part that holds it. If `rescore` changes the weights, a folder that comes after the import has ended is scored again.
