# A peer said `resumed` without its last results

**Found by** the simulator's random scenarios (seed 8808931).

**How it showed.** No disk could save, and then the power was cut. The failure was at first taken for the checker's.

**Cause.** The spool had lost its first lap, and the peer counted the rest as its first results.

**Fix.** Spool entries form a chain, and count only if it reaches back to the commit. A related case [was found later](full-disk-then-crash-says-resumed.md).

**Test.** `test_all_results_after_the_commit_are_salvaged_or_none` and `test_work_that_no_disk_took_is_reported_once_and_recalled_for_good`.

More is in [Scenarios that could not fail](../harder-scenarios.md#the-last-one-in-a-thousand) and [What `resumed` rests on](../witness.md).
