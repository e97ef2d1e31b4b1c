# `lineages` was short, and called itself whole, while weights were away

**Found by** a model that tested the core.

**How it showed.** After `bundles/` of all peers had been away for 25 s, it gave 1 row of 16, with `unreachable` 0.

**Cause.** A result that was set aside left the bests of its peer, and the answer was made of those alone.

**Fix.** The saved state says which of them led a lineage. `lineages` and `get` go on giving those, unless their weights are [known to be gone](long-absence-deletes-the-islands.md).

**Test.** `tests/peer/test_long_absence.py`.

**Cost.** If such a result is better than the ring's best and has no copies yet, `lineages` is refused until its weights are back or gone, or a better result has come.
