# The checks on real processes before 0.4.0

All ran on 3 to 8 cores of a 32-core machine that other jobs kept full, at a load of 3 to 7 a core, with one disk for all. Evaluations **slept** or did no work.
No run lost an acknowledged entry, lowered the best, or called a wrong list exact. They found [one race in acknowledging](bugs/write-is-acknowledged-as-the-ring-grows.md), and that the estimate of a peer's disk left out the known ids.

## An hour of fast churn

`python -m blackbox hour-of-fast-churn` is `hour-of-churn` with evaluations of 2 ms. On `34c9786c`, seven peers on three cores made 5.2 million in 63 minutes, or 1,400 a second, in 123 launches.
The cores were full, mostly with the evaluators, whose fitness function keeps a log. The budgets were 8 MB for the archive and 2 MB for the history. **It failed two checks.**

| Median of each eighth, MB | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| A peer's folder | 28.1 | 32.8 | 37.4 | 37.6 | 39.0 | 42.2 | 46.1 | 48.5 |
| RSS of a peer that never restarted | 98.3 | 105.8 | 105.6 | 106.1 | 106.7 | 107.7 | 109.2 | 110.6 |
| RSS of another | 95.3 | 105.2 | 107.1 | 108.5 | 108.8 | 109.5 | 110.1 | 110.1 |

- **The disk did not level off.** Of one peer's database of 34 MB, the contents were 17 MB of known ids and 3.5 MB of entries. A peer remembers 16 million ids, which takes about six hours at this rate. The check is unchanged.
- **Four lists had no exact rank in a calm ring**, in minute 37. Submits then took up to 9 s, and another ring reported trouble with the shared disk, so that had probably stalled.

Memory met the check, which allows 5% between the last two quarters. One peer was still gaining 1.5 MB in each eighth.

## Past the limit of known ids

To see that limit hold, three peers on `34c9786c` evaluated a function that does no work. They made 23.5 million evaluations in 24 minutes, mostly at 19,000 a second. Each minute one of two peers was killed, and twice it came back with an empty disk.
One child in a hundred came from a common pool, so that the peers did not turn to sampling. The history's budget was 20 MB. No checker judged this run. These are single readings at the peer that never restarted:

| Minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 |
|---|---|---|---|---|---|---|---|---|
| Evaluations, millions | 1.0 | 4.0 | 7.5 | 10.9 | 14.1 | 17.4 | 20.6 | 23.4 |
| Folder, MB | 68 | 102 | 132 | 170 | 207 | 213 | 212 | 214 |
| Of that, the database | 15 | 36 | 68 | 105 | 141 | 144 | 147 | 147 |
| RSS, MB | 109 | 122 | 118 | 127 | 128 | 138 | 130 | 144 |

The disk was level for the last 8 million, and another peer's database stayed at 157 MB. The code had assumed 100 MB, and the estimate of `init` had nothing for these ids. It now has 10 bytes for each.

RSS was 116 to 138 MB from minute 4 until the disk stalled in minute 23, when it reached 154. That is over the target of 120 MB for a peer with its evaluator, and the run was too short to show that it had stopped rising.

## The scenarios

The 116 lighter scenarios ran on `5581b321`, seven at a time on five cores, and mostly beside the run above. That was too many: a launch took up to 10 s. **26 breached.**

| Scenario | Breach | Finding |
|---|---|---|
| `submits-while-the-ring-shrinks` | P1: an acknowledgement with one holder | [Mended](bugs/write-is-acknowledged-as-the-ring-grows.md) |
| `fork-through-a-power-cut` | P1: the fork lacked one entry | No loss. The scenario stops the fork after 20 s, and four of five folders were still being read. The export said that it was incomplete, and called no rank exact. We started those disks again, and after `continue` the entry was archived |
| `three-neighbours` | P2: a state was 18.8 s older than the crash | The peer had been down for 14.7 s, and lost its disk 1.8 s after it had resumed. The newest copy was from before its first crash. It lacked 20 evaluations, or 3.4 s of work, and said `recovered`. The check counts any loss from an earlier launch as too much, and is unchanged |
| `standing-order-under-churn` | A retirement came after 14 s, where 10 are allowed | The order rightly waited for three quarters of the voters. Slow launches kept three or four of eleven away |
| `mixed-0` | `get` named a holder 5.5 s after its end | Open. A peer remembers an answer until a holder is declared down, which took that long. Remembering it for 3 s in place of 30 would end this, but [each miss costs six messages](many-readers.md). That was not tried |
| `uneven-split` | P7: a peer idled for 11.9 s | Open, and [known after a slow launch](open-failures.md#the-outside-check-after-orders) |
| 22, with two of those above | Too few exact ranks, or refused reads | Open, and [known on full cores](bugs/full-core-stays-full.md). We read the records of eight. In five, launches took 7 to 11 s, so the ring was not yet calm. In two, copies or votes took seconds. In one, peers that had left took 3 to 5 s to exit |

Those 26 then ran three at a time on the same cores, on `2c63e134`, and all passed. That supports overload as the cause, and does not undo the first result. On `6750fc3b`, 34 of the other 90 ran again, four at a time, and passed.

The six heavy scenarios ran apart from other scenarios, though a checker or a test shared their cores at times:

| Scenario | Commit | Result |
|---|---|---|
| `crowd-at-one-peer`, `readers-everywhere`, `readers-at-30-peers` | `2c63e134` | They pass on three cores |
| `readers-at-56-peers` | `5581b321` | One of two runs passes on five cores. In the other, two lists had no exact rank |
| `crowded-reads` | `2c63e134` | **Fails**, [as before](bugs/full-core-stays-full.md#what-is-left): 19 lists had too few exact ranks |
| `crowded-rejoin` | `2c63e134` | **Fails**, as before: 39 of 877 reads were refused, and peers were idle or accused |

## Slow searches cost more CPU than in 0.3.0

One pair of runs of `readers-at-56-peers` had suggested a third more CPU. It is 7% to 16%.

| Seconds of CPU | 0.3.0 | Now |
|---|---|---|
| `readers-at-56-peers`, all processes, one run after the other, on `5581b321` | 411; passes | 440; passes |
| The same in the other order | 350; five lists too short of exact ranks | 406; two such lists |
| 12 peers with evaluations of 0.5 s, both versions at once on the same cores, on `2c63e134`: the peers' first 20 s | 8.4 | 9.7 |
| The next 20 s | 3.9 | 4.5 |
| 20 s with 60 reads a second | 9.6 | 10.4 |

A profile of five peers of each version has no single cause. They make 26% more calls. The network's code has the largest part of the difference, about a quarter, and the rest is spread over writes, copies and evaluation. Nothing was changed.

## The reproductions of earlier bugs

146 scripts that had each shown a bug or a missed target ran on `34c9786c`. They are not in this repository.

| Scripts | Result |
|---|---|
| 137 | The bug is gone |
| 6 | Gone, after their set-up was adapted to private folders, snapshots and `.rows` files, or given the installs that it needs. Triggers and verdicts are unchanged |
| Many readers of a leaderboard of 30,000 | It could not fill that in time on shared cores. Alone, on `5581b321`, the bug is gone |
| Weights of 4 MiB | Alone, on `5581b321`: 98% goodput |
| A peer with 192 evaluators of 50 ms, which must be 90% busy | **At the limit.** It reached 2% and 34% on five cores that other rings filled. With those to itself, on `5581b321`, it made 3,455 of 3,840 a second, or 89.97%. On eight cores and `6750fc3b` it just passed, with 90.2% |

## On the released code

The peers of `54b449c2` are those of the release. All 146 reproductions passed on it, five of them as adapted copies.
The 116 lighter scenarios ran 16 at a time, at a load of up to 3 a core, and 113 passed. The six heavy ones were not run again.

| Scenario | Breach |
|---|---|
| `power-cut-one-late`, `work-goes-on-after-a-power-cut` | Five and four lists had too few exact ranks |
| `all-full-then-freed` | After the disks of 48 MiB had been freed, the ring still called them full or failing. It refused 342 of 790 reads, and `stop`. So [the earlier fix](bugs/log-takes-a-small-disk.md) did not end this. The disks were not kept, and it is not traced |

All three then passed twice on quiet cores, which does not undo the failures.
