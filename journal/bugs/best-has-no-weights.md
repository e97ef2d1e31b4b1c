# best.weights was empty after start_from, and for a noisy winner

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** The function returned weights, and `best` had none.

**Cause.** A kept result was handed over without its weights, and never evaluated again. The winner was taken from `top`, where only the first has them.

**Fix.** The winner's weights are read from the disks. Kept results bring theirs, the best first, up to 64 MB. If the best that is kept has none left, it is evaluated again.

**Test.** `tests/optimize/test_whole_answers.py`.

**Cost.** The new folder holds up to 64 MB more. A noisy winner that was kept from beyond that limit still has none.
