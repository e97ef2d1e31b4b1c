# A spare copy was dropped although a holder lacked it

**Found by** `test_a_crash_while_spare_entries_are_dropped_and_a_holder_lags_costs_no_copy`, on some seeds only. A stand-in dropped entries of which just two other disks had a copy.

**Cause.** They were leaders that the floor had passed. The stand-in noted its entries, offered them, and dropped all that it had noted. But it lists only what is above its floor at that moment, and a holder skips what is under its own, and still confirms. With disks that sync in 12 s, the floor moves a good way during one offer.
No promise covers a leader under the floor, so nothing was lost. But a floor can fall again, when a fork heals or `archive.size` grows, and the drop was on a word that nobody had given.

**Fix.** The sender drops only what is still above its floor, and leaves the rest to eviction. A holder does not confirm a spare while it lacks anything that was listed. To have it copy such leaders would also do, but would load a slow disk with results that nobody wants.

**Tests.** `tests/peer/test_spare_leaders.py`, which left one copy without the fix. Twelve runs of the first test's scenario on six seeds had not shown it.
