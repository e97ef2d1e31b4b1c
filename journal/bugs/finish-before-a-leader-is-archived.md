# A run finished with a leader that was not archived

**Found by** a model that reviewed the release.

**How it showed.** In 1 of 6 runs with a split.

**Cause.** The entry sat on spare holders, whose repair waits 10 s for new entries. The finish waited 6 s, and only for the usual holders.

**Fix.** Repair hurries at the end, and the finish waits on the index of the leaders.

**Test.** `test_a_run_that_is_stopped_as_a_short_split_heals_finishes_with_every_leader_archived` fails on `ec17ae2`. One of its four cases also fails when the bug is planted in today's code, or only the hurry is taken out.
`test_time_without_a_majority_does_not_use_up_the_wait_for_the_archive` fails with the old wait.

**Tried and failed.** An earlier test with splits of 6 to 17 s passes on the code that had the bug, as did 40 variations of it. Of 48 splits of 0.7 to 4 s that ended near the stop, two showed it, both of 2.5 s.

More is in [The index of the leaders](../index-of-leaders.md#wrong-guesses-and-what-is-left).
