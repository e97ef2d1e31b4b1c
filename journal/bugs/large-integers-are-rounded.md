# Integers over 2**53 were rounded as a metric or a fitness

**Found by** a model that tried inputs from public bug reports.

**How it showed** A 63-bit seed came back as another. With an integer fitness near 1e18, `minimize` returned a point 16 worse than one that it had
evaluated.

**Cause** Every number went through `float`.

**Fix** Such a metric stays an integer, or becomes its digits as text beyond 64 bits. A fitness is a float on every disk and in every message, so an
integer that it would round fails its evaluation, with the remedy. A penalty such as `10**30`, which is written the same as a float, passes.

**Test** `tests/results/test_exact_values.py`: the tests of integers, and the first, which follows a seed to the export and the history.

**Cost** A function that returns such a fitness must now call `float` itself.
