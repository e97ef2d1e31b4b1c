# `status` said "healthy" and "none is missing" after entries had lost every copy

**Found by** a model that destroyed a third of 48 real peers with their disks.

**Cause.** Each peer counted the copies that its own entries lacked. An entry with no holder was counted by nobody, and only `recover` looked for such entries.

**Fix.** [A catalogue of keys](../catalogue.md), which replaced the first fix. The rest of this entry is about that one.

**First fix.** Each peer's row has a tally of its segment: the number of archived entries, and four of their ids. When the peer restarts, is removed or gets another segment, the ring is polled for that tally until its entries have all their copies again. What no member has is `lost_entries`. Every peer saves the tallies in doubt, so the count outlasts restarts, and it falls if a disk comes back (`peer/archive/losses.py`).

**Test.** `tests/peer/test_true_status.py`.

**Cost.** About 90 bytes in a row, and one poll every 5 s while any tally is in doubt, or two if entries are lost.

**Tried and failed.** The first version counted a whole tally once its four ids were gone. On 18 real peers it gave 156 for 100, since lost leaders come back from the islands. Leaders are now counted by the index, which names them.

**Rejected on paper.**

| Design | Why not |
|---|---|
| The highest count of entries so far, less the present count | Entries that are submitted during the outage make up for the lost ones |
| Count the acknowledgements | A submit that is retried across a partition counts twice, which is a false alarm that never ends |
| Keep every id on a few more peers | Under churn those lists need a repair of their own |
| One sample of 256 ids for the whole ring | It misses the loss of one segment in 2,000 |

**What it left.** The count is exact if a segment is lost as a whole, for as long as its lost leaders stay on the leaderboard. In a young ring they soon drop off: 18 real peers gave 33 for 110. The count is too high only if a loss of part of a segment takes all four ids. A loss that spares all four can be hidden by other entries of the segment. Entries that were acknowledged after their owner's last row, up to 4 s before it went, are in no tally. Neither are those that were written while the owner was down, until the segment has an owner again.
