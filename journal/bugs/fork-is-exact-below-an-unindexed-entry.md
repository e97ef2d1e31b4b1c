# A fork called ranks exact below an entry that it could not read

**Found by** `tests/peer/test_imports.py`, when [orders](../orders.md) shifted its random numbers.

**How it showed** In simulation, the old run's third best was unreadable in every folder. The new ring finished without it, and marked no gap at its rank.

**Cause** The import expected only the leaders in the old ring's index. This entry had its copies, but the old ring had ended before a poll indexed it.

**Fix** The import expects the whole ranking of the seal, which includes what the disks hold.

**Test** `test_no_rank_is_exact_at_or_below_an_old_leader_that_no_folder_holds`, which reaches this case only with some streams of random numbers.
