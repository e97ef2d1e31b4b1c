# A large loss was counted a few segments at a time

**Found by** a campaign of random scenarios (seed 853001312).

**How it showed.** 28 of 31 disks were wiped. 19 s after `recover`, `lost_entries` was 30 where 26 were lost.

**Cause.** Only the segments of owners that were known to doubt theirs were checked. A trace showed at most 8 such owners at a time, and catalogues of 60 to 101 entries. So losses were still found after 19 s, and each counted until an island had archived it again.

**Fix.** Once some entry is known to be lost, any doubt has the segments of all live owners checked. The count then stays within one of the truth from 2 s after `recover`.

**Tests.** `tests/peer/test_recounts.py`. The scenario is `late-recount` in `tests/peer/test_mended_seeds.py`.

**Cost.** In a ring that has lost entries, such a poll is larger, up to its old limit of 65,536 entries. An entry that an island still has is counted as lost for one round, as before.
