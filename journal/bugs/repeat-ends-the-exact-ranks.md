# A repeat ended the exact ranks of `top`

**Found by** seed 440100408 on `91e3671c`: a calm ring with three noisy objectives called 3 of 5 ranks exact for one poll.

**Cause.** Its holders reported a repeat, the worse of two results of one structure, that the poller's index did not keep. The poll took it for a leader that was still getting its copies, and vouched for nothing below its score. But `top` never lists a repeat.

**Fix.** A repeat that is unindexed or missing bears only on whether the elites are complete.

**Test.** `test_an_entry_that_the_index_lacks_ends_the_exact_ranks_unless_it_is_a_repeat` in `tests/peer/test_exact_ranks.py`.
