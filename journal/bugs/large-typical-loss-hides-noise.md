# A large typical loss kept minimize from refusing a noisy function

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** Rosenbrock's function with a noise of 3 returned a loss of -7, in silence.

**Cause.** The one result that was repeated was a random structure's, near a million, where 3 is within the tolerance.

**Fix.** The check remembers how far off its last repeat was. Once the best is so small that this would not pass, it repeats the best results.

**Test.** `tests/peer/test_check_blind_spots.py`: `test_a_large_typical_loss_does_not_hide_noise`.

**Cost.** An evaluation or two, and none where repeats are exact.
