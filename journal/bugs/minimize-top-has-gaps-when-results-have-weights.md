# With large weights, `minimize`'s `top` lacks results and has gaps

**Found by** a model that tested the clients.

**How it showed** With 2 MB of weights, `top` had 89 of 200 results. After the budget was raised it had 165 of 300, and skipped better ones for worse ones from rank 100 on.

**Cause** `top` was whatever the archive had room for, with no regard to the last exact rank.

**Fix** Below that rank, `optimize/ranks.py` adds the results of the history and those kept by `start_from`. Only the first of `top` has weights anyway. If the history lacks rows, the call warns.

**Test** `tests/optimize/test_top_with_weights.py`.

**Cost** Such a call reads its history once. Added entries have no `origin`. If no rank is exact, as with a damaged disk, nothing is added.
