# A cached lucky draw passed for a measured winner

**Found by** a model that tested whether answers are true.

**How it showed.** A function under `functools.cache` with a sparse reward gave 0.8 +/- 0 of 32 repeats, for a true 0.27.

**Cause.** A cache was sought only at the baseline's structure, which scored 0 in every process.

**Fix.** If no repeat of a run has differed from its leader's first score, the answer is one draw. That covers caches on disk. At first any single score could then meet a target, and a model that tested the fix ended a sparse search by one lucky draw after a flat start. Now only the leader that was repeated can. If each worker keeps to one score of the winner while they differ, up to six processes draw eight times each, and two that keep to different scores show a cache.

**Test.** `tests/peer/test_winners_weights.py`.

**Cost.** A function that is declared noisy and has no noise gets an answer that is marked as one draw.

**What is left.** `reevaluate`, which `minimize` also uses for a search too short for a contest, makes no such test.
