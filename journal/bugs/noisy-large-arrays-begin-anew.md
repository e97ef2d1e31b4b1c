# A noisy search of large arrays began anew instead of resuming

**Found by** a model that tested whether answers are true.

**How it showed.** The manual's first example of networks, run twice, said that its folder held the search of another function.

**Cause.** Only the baseline's rows can be repeated without a parent's weights. The sample left those out, and an empty sample was taken for a search in which nothing had succeeded.

**Fix.** If no other row can be repeated, the sample is the baseline's first four draws. The winner's mean was rejected as a sample, since a sparse reward often gives 15 equal draws that miss it.

**Test.** `tests/optimize/test_layout.py`.

**Cost.** Twelve evaluations at each resume, as in any noisy search.
