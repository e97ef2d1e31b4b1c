# The first results of a wide peer stayed uncopied

**Found by** a model that tested the limits.

**How it showed.** 24 evaluators made weights of 10 MB behind 50 Mbit/s. The disk was lost 30 s after the first results, and took 23 of the 24.

**Cause.** Admission knew no size before the first result, so every evaluator began at once. A copy counts only once its whole version is there.

**Fix.** Before its first result a peer goes by the size of the run's trial evaluation. If its evaluators would make over 2 MB at once, it measures its link with padding, and begins them at that pace (`island_replication/first_results.py`).

Giving that size to the usual admission was rejected by reading. It guesses 1 MB/s until a result has been copied, so on a quick link it would idle most evaluators for the whole of a long evaluation.

**Test.** `test_a_wide_peer_begins_its_first_evaluations_at_the_pace_of_its_link` in `tests/peer/test_repair_deadline.py`.

**Cost.** Such a peer sends up to 16 MB of padding at its start, and again every 15 s for as long as the link keeps evaluators from beginning. A run without a trial evaluation has no size to go by.
