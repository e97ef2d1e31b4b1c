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
filled in mid-run, and the ring needs what it holds. [The last section](#the-estimate-against-real-peers) compares the estimates with real rings.

## Segments are not equal

`try --peers 12` said that 4 MB holds 1,000 leaders of 10 KB, and a ring that had been formed by joining held fewer. The estimate took equal segments, but a newcomer
halves one, so the widest has up to 2 shares, and up to 3 after leaves and later joins. The advice now allows for 3. With 2 MB of weights and 10 peers it rose from 874 MB
to 2,354 MB. That is too much for an even ring, but `disk_mb` is a limit and not a reservation, and a leader that was dropped cannot be had again.

## The estimate against real peers

| | At least | In time, it adds |
|---|---|---|
| Disk | Its islands, and copies of 3 other peers' | Cached copies of 5 more, twice `archive.disk_mb`, twice `history.disk_mb`, and logs |
| Memory | The interpreter, the evaluators and its islands | Tables, buffers, and its islands again during a restart |

`run`, `launch` and `peer` compare the sum for the peers that they start with the free disk, and with the least of the available memory,
the cgroup's limit and Slurm's grant. New peers that cannot have the least are refused. Otherwise a shortage is a warning, so a peer whose
disk has filled still comes back. Disk quotas, other machines' peers on the same disk, and candidates that grow are not foreseen.

`python -m studies.footprint` ran 10 real peers for two minutes at slept cost, with crashes and with 8 peers paused for 20 s:

| Weights | Members | Disk: estimate, without the history | The peers' peaks | Memory: estimate | The peers' peaks (PSS) |
|---|---|---|---|---|---|
| 25 KB | 800 | 80 to 794 MB | 342 to 481 MB | 76 to 170 MB | 155 to 167 MB |
| 2 MB | 25 | 200 MB to 1.1 GB | 0.9 to 1.3 GB | 110 to 490 MB | 413 to 669 MB |

With large weights the busiest peers passed the estimate by a fifth on disk and a third in memory, so leave that much spare.
