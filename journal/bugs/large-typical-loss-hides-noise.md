# A large typical loss kept minimize from refusing a noisy function

**Found by** a model that tested `minimize`, training jobs and the check of fitness.

**How it showed.** Rosenbrock's function with a noise of 3 returned a loss of -7, in silence.

**Cause.** The one result that was repeated was a random structure's, near a million, where 3 is within the tolerance.

**Fix.** The check remembers how far off its last repeat was. Once the best is so small that this would not pass, it repeats the best results of its own process, and again whenever the best has halved. `minimize` raises a peer's refusal even if the search has finished meanwhile.

**Test.** `tests/peer/test_check_blind_spots.py`: `test_a_large_typical_loss_does_not_hide_noise`. The late refusal is in `tests/optimize/test_whole_answers.py`.

**Cost.** An evaluation or two, and none where repeats are exact. A search that ends before its check has is not refused until it is called again.

**Tried and failed.** One such repeat was not enough: at a loss of thousands the noise may agree by chance (6 of 6 simulated runs). One real run in two still returned a lucky draw, for another reason: the peer was refused, but the search finished before it exited. Repeating the ring's best instead of the process's own would take another processor's rounding for noise.
