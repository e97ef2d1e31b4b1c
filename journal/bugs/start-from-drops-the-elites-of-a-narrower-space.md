# `start_from` dropped the elites of a narrower space

**Found by** reading the code, and then with `minimize`. A search of 1,600 structures filled 40 niches. A second started from it with a range that left out each niche's best. It said that it kept 1,400 results, evaluated nothing, and returned 30 niches with no warning.

**Cause.** The new ring was given the old elites and the best 1,000 by the first objective. The rest were only marked as known, so that they were never evaluated again. But a result that an excluded one had outdone is an elite of the new space, whatever its rank.

**Fix.** The elites are chosen again among the results that lie in the new space. Giving the ring every result would also be right, but its cost would grow with the length of the earlier search.

**Test.** `test_a_narrower_space_keeps_its_own_elites_whatever_their_rank` in `tests/optimize/test_objectives.py`.
