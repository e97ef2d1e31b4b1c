# No rank was exact just after a new best

**Found by** the simulator, with seed 40514243 of an earlier commit.

**How it showed.** A `top` showed the old best and called no rank exact, 70 ms after a better result had got its copies.

**Cause.** A poll can put a result into the index before its finder has offered it as the best. A list begins with the best (P4), so it could not show that result.

**Fix.** `top` then reads the best again, up to four times. Calling the list exact without the result was rejected, since the index does not say how old that is.

**Test.** `test_ranks_are_exact_though_the_index_has_a_new_best_a_moment_before_the_register` in `tests/peer/test_exact_ranks.py`, which makes the race by hand. The seed no longer gives the same run.

**Cost.** Up to 0.6 s for such a read.
