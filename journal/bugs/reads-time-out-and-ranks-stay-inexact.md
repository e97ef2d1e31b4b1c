# Reads timed out on aged disks, and no rank was exact for minutes

**Found by** a model that reviewed the release.

**How it showed.** `exact_to` stayed at 0 for minutes after a join while other members were absent. Reads timed out at 10 s in `kestrel-aged`. Submits timed out behind slow evaluations.

**Cause.** The ranking was a hub's cache, and hubs move with every join. On aged disks there was no floor, so every entry was news to the first poll. The submits' cause was not recorded.

**Fix.** Every peer keeps the index of the leaders, and a poll passes on only what can rank. A submit goes ahead of waiting children, and `Client.submit` waits while its peer is alive. A submit still waits for an evaluation in flight.

**Test.** `test_the_first_poll_of_aged_disks_is_small_and_builds_an_exact_list`, `test_a_submit_goes_ahead_of_the_children_that_wait_for_a_slow_evaluator` and `test_a_submit_may_take_longer_than_the_timeout`. Each fails when its fix is taken out. `test_ranks_are_exact_after_a_join_while_as_many_members_are_absent_as_there_are_copies` fails on `ec17ae2`, with no rank exact.

**Tried and failed.** An earlier test of the join had two members absent, and passes on the code that had the bug. It takes three, which could hold every copy of an entry.

More is in [The index of the leaders](../index-of-leaders.md) and [The first poll of aged disks](../aged-disks.md).
