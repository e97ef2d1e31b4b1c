# The caller's decimal precision coarsened a step

**Found by** a model that tried the product as a user.

**How it showed.** With a precision of three digits, `Float(1000, 2000, step=0.5)` gave only multiples of 10.

**Cause.** Steps are added as decimals, under the context that the forks inherit.

**Fix.** They use a context of their own. For the same reason, breeding no longer follows the caller's `numpy.seterr`.

**Test.** `tests/optimize/test_objects_in_a_space.py`.
