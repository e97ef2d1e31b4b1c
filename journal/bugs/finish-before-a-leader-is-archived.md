# A run finished with a leader that was not archived

**Found by** a model that reviewed the release.

**How it showed.** In 1 of 6 runs with a split.

**Cause.** The entry sat on spare holders, whose repair waits 10 s for new entries. The finish waited 6 s, and only for the usual holders.

**Fix.** Repair hurries at the end, and the finish waits on the index of the leaders.

**Test.** `test_a_leader_is_acknowledged_before_the_finish_though_one_holder_answers_late` and `test_time_without_a_majority_does_not_use_up_the_wait_for_the_archive` hold the finish to its wait. `test_a_run_that_is_stopped_during_a_split_finishes_with_every_leader_archived` covers the split, but also passes on the code that had the bug.

More is in [The index of the leaders](../index-of-leaders.md#wrong-guesses-and-what-is-left).
