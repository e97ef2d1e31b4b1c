# How much room a peer needs

With 2 MB of weights and the default islands a peer holds 1.6 GB in memory and four to nine times that on disk, and nothing said so.

## Where the size comes from

| Option | Why not |
|---|---|
| The user declares it | One more setting to get wrong. |
| Each peer measures its first result | Too late for `init`, which is run before machines are booked, and a launcher could not add its peers up. |
| One trial evaluation when the run is created | Chosen. It costs one evaluation and a second load of the problem. |

The trial is given up after 10 s, so that `init` stays quick; the needs are then unknown, and `evoring try` gives them.
A random candidate may be smaller than what the search breeds, which the estimate does not foresee.

An evaluator's memory is its peak resident size less its mapped files. `ru_maxrss` is no good: it counts shared libraries
once for each evaluator, and includes the parent's size at the fork.

## One number is not enough

Our first upper bound included a full outbox on every holder. For a ring that peaked at 985 MB of disk and 232 MB of memory a
peer, it said 9.9 GB and 2.3 GB, and warned about a disk with seven times the room that was used. So there are three figures. The
least is the islands with their copies, which any run reaches. The most adds cached copies, the archive and the logs. A long
partition is named apart.

The allowance of 70 MB for tables was fitted to one ring with 25 KB weights. With 2 MB, the busiest peer's memory was 232 MB before the
leaderboard, and 466 and 669 MB in two runs with it, against an estimate of 490. Those runs include a partition of 20 s. We suspect too that a peer on
a good lineage keeps more than its even share of the leaders, but have not measured that.

New peers are refused only below the least, and warned below the most. A peer that has a folder is never refused: its disk may have
filled in mid-run, and the ring needs what it holds. [operations.md](../docs/operations.md#disk-and-memory) compares the estimates with real rings.
