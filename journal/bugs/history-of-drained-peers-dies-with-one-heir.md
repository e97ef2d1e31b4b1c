# One crash lost the history of peers that had left in good order

**Found by** a model that reviewed the release.

**How it showed.** Runs under churn lost 9 to 50% of their rows, and one crash took up to 90% of the leavers' rows.

**Cause.** The history had one copy. Leavers gave their files to one heir, and heirs passed the pile on.

**Fix.** Each file has a second copy, with the peer after the hash of its name. Later the history became [a part of the hand-over](drain-gives-up-history-at-a-short-cut.md).

**Test.** `test_leavers_rows_are_spread_in_two_copies_and_their_counts_stay` and `test_a_machine_that_vanishes_costs_at_most_its_last_15_seconds`.

More is in [The history, and why evaluations fail](../history.md#a-second-copy).
