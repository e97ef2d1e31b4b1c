# A poll that another overtook called no rank exact

**Found by** a model that was fixing another bug: one more read at the start shifted the timing of a simulated test.

**How it showed.** `test_a_poll_that_another_overtakes_is_still_exact` failed. It passed on its own seed before that, and failed on 9 of 200 others.

**Cause.** A poll is sure only if a majority has the poller's very index. Another poll's news can have reached the poller and not the rest, or the reverse. A second round followed only if this poll had itself learned something.

**Fix.** While a majority answers and does not agree, the poll learns from the answers and asks again, at most twice. Then 0 of 200 seeds fail.

**Test.** That test, which now also runs on three of the seeds that failed.

**Cost.** One more round, only for a poll that would have been of no use.

**Tried and failed.** A single further round left 2 of 60 seeds failing, since it can be overtaken too.
