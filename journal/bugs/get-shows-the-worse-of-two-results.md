# `get` showed the worse of two results, beside the better one's weights

**Found by** a model that tested the core under load.

**How it showed.** A structure of a noisy problem was submitted at two peers at once. A third peer that was asked in between gave the worse fitness for 30 s.

**Cause.** A find was remembered until the entry's holders or its label in the index changed. An archived entry below the floor has no label, so nothing told of the better result.

**Fix.** Only leaders are remembered, and only a result that is as good as the index says.

**Test.** `test_get_shows_the_better_of_two_results_whether_or_not_it_is_a_leader` in `tests/peer/test_old_answers.py`.

**Cost.** Each `get` of an entry that is no leader asks its three holders again: six messages. Not timed.

**Tried and failed.** Keeping the memory for problems that are not `noisy` was rejected: a result also depends on the parents' weights.
