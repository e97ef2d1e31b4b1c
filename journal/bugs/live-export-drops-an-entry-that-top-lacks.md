# A live export dropped an entry that `top` lacked

**Found by** a model that read the code. It has not been seen on real processes.

**How it showed.** An archived entry was in the pages, and outranked the last of `top` without being in it. The export then had it neither among the best nor in its table, and called every rank exact.

**Cause.** The export was `top`, followed by the entries below the last of `top`. But `top` may be seconds behind the pages.

**Fix.** The best are chosen from both lists, and all other entries follow. Ranks are exact only above the first entry that `top` should have named.

**Test.** `tests/results/test_incomplete.py`.

**Cost.** None.
