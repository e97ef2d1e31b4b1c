# The outside check of 0.6.0

A model that wrote none of the ring listed what the brief and the manual promise. It recorded what clients sent and got back while real peers failed, and judged each record by that list and by the fitness function's own log.
The load script and the checker are not in this repository. They extend [those of 0.4.0](client-records-of-0.4.0.md).

**The last 19 records hold 79,376 requests and 191 faults, with 18 restores and 18 rescores. No acknowledged entry was lost, the best never fell, and no score, weights or exact rank was wrong.**
Five of them missed a promise of time, on starved cores or a stalled disk. An earlier record showed [a stall of repair](#a-quick-restart-held-up-repair), which is fixed.

| Peer code | Seeds | Records | Requests | Evaluations | Faults |
|---|---|---|---|---|---|
| `ed9cc897` to `a1991247`, while the checker was written | 1 to 39 | 19 | 104,063 | 85,496 | 241 |
| `00a5e28d` | 1001 to 1012 | 12 | 49,803 | 59,003 | 123 |
| `046fca61` | 2001 to 2008 | 7 | 29,573 | 26,035 | 68 |

The last two rows are "the last records". While they ran, the machine's load was 160 to 215 on 32 cores, and its host took 13% to 29% of the cores' time. Simulations shared the cores during the first eight.

## Method

A ring begins with six peers in three zones, with nine evaluators that **sleep** for 0.05 to 1.2 s. It has a network namespace of its own. Six clients read, submit and change settings at unevenly chosen peers, also at those that are down. An operator takes backups, exports and histories.
Faults come for up to 80 s, in three lanes that may overlap:

| Lane | Faults |
|---|---|
| Processes and disks | Kills of a few peers, neighbours, a zone or all; SIGTERM; crash loops; pauses; empty, old and full disks; a wiped zone; joins, drains, notice, and retirements with and without a return |
| Network | Partitions, also one-way, bridged and of exact halves; packet loss |
| Operator | A stop or a budget, and then `continue`; changed sizes |

After the finish and an audit, the last backup that began amid those faults is restored on five launchers, and its import meets one fault. The fitness is then edited, and `update --rescore` meets two more. Four clients go on throughout.

Each record has zones, backups and one of these searches:

| Problem | With |
|---|---|
| A class | The wide island and 25 KB of weights, alone, with noise or with flukes; weights of 1.5 MB; two objectives and 300 KB, with noise or with niches, constraints and flukes |
| Breeders with costs | The wide island, exact or noisy; two objectives and 300 KB. They end by `stop.cost` |
| `Array` | OpenAI-ES on 6,000 numbers, exact or noisy; on 100,000 |
| `Command` | A constraint; noise; two objectives |

Each call of `evaluate` or `breed` logs its times, score, cost and a hash of its weights. A function of an `Array` is not told its structure, so there the checker learns each id from the answers, and checks the score and the weights.
Up to four rings shared six cores of a busy machine, and one disk. A probe beside each ring measured how late a sleep ended, and in the later records how long a sync took.

## The promises

The counts are of cases in the last records. Only those that say so had a breach.

| Promise | What was demanded | Cases |
|---|---|---|
| P1 | An acknowledged entry has three holders, can be read or is said to be out of reach, and is in every whole listing. None counts as lost | 1,411 submits; 14,323 reads; 19 audits |
| P2 | A restart resumes within 15 s or says otherwise, and never says `new` | 89 restarts |
| P3 | No id is listed twice, and an id names its better result | 48,631 lists and rows |
| P4 | The best never falls, within each run | 25,196 reads |
| P5 | Every member is done first, nothing is evaluated afterwards, and the finish comes within 30 s | 29 finishes |
| P6, P7 | The token is back within 20 s. A smaller side changes nothing, and works on | 1,442 gaps; 17 commands; only 3 peers |
| P8 | The exact ranks are the true best, also in exports and backups | 5,800 lists; 232 exports |
| P8 | `top` is at most 5 s behind, and one repeat more for a record | 1,628 lists. **Missed in 73, of four records** |
| P9 | An entry is in two zones, and a wiped zone costs none | 565 submits; 760 entries; 4 zones |
| Back to normal | A calm ring answers every read, and no copy is 30 s late | 15,395 reads. **Six took over 8 s** |
| Answers | Every score, field and weights were computed for that structure | 49,877 rows; 8,667 downloads |
| Elites | No read is worse than an earlier one, and a `complete` list is | 399 and 364 lists |
| The history | No row is false or twice, and `missing` covers those that are absent | 136 histories. **One lacked rows in a calm ring, and said so** |
| Records are repeated | No live answer shows a fluke | 38 flukes |
| The wide island | It exists when the manual says so. A parent is a true result with its own weights. A stop of every peer sets it back by 15 s at most | 271 statuses; 42,943 children; only 2 stops |
| `winner` | It is the best of an exact run. A noisy mean is within five standard errors of the truth, and its error and count fit the log. It is archived, and all agree at the end | 3,473 and 875 reads |
| One distribution | An id has one array, and no fault sets a peer's samples back by over about 20 s | 8,771 ids; 79 spans of 5 s |
| Costs | `status` is never above the bill, and at the end lacks only what a kill or a lost disk excuses. Notes and costs are each child's own | 1,317 statuses; 15,065 candidates |
| `stop.cost` | A calm run ends within two calls of it, and evaluates every paid child | 5 ends. Of 9,735 children, 23 were not evaluated, each made just before a kill or a lost disk |
| Backups | A complete one has all that was acknowledged | 51 |
| Restores | The new run has those entries and the backup's history, counts, cost and distribution. Its best is no lower | 18, of which 2 had enough samples of a distribution |
| `update --rescore` | No answer mixes old and new scores, by its `Evoring-Run`. Every acknowledged entry is scored again and stays, even one from during the switch. The final `top` is true | 15,856 answers; 13,684 entries |
| No false alarm | No sound peer is called stuck or slow, and no entry unfound | 3,573 statuses |
| Commands | Settings and rules never go back; errors have their documented codes; nothing crashes | 6,151 views; 11,225 errors |

These promises were listed, and not checked here:

| Part | Promise |
|---|---|
| P1, P9 | The conditions on narrow links; the exact count of a real loss; the shares of each peer |
| P2 | Damaged disks, and unsynced writes: a killed process leaves the page cache intact |
| P4, P5 | `recover`, the standing order, observers, planned restarts, and the committee of over 40 voters |
| One fitness | A machine that goes wrong or shifts is held; `update` without `--rescore`; private files stay at home |
| Weights | Results with `files`, and of over 1.5 MB |
| Breeders | Rate limits; calls that outlive their peer, since a kill here took the whole process group; a restore evaluates the paid children that waited |
| `Command` | Quoting, timeouts, the folders of failures, and ending its processes |
| Search | CMA-ES, batches, pruning and checkpoints; the bounds on pushes |
| Machines and tools | `minimize`, `join`, `up`, plain forks, upgrades, the dashboard and the metrics |
| The brief's scale | 600 peers, three weeks and 40,000 evaluations a minute; every target of speed |

## The checker can fail

Falsehoods were planted one at a time in three of the last records: a fallen best, a dropped entry, another candidate's weights, an old score in a rescored run, a doubled cost, a winner with a false mean, and so on. **It caught 162 of 164.**
One miss was a stale `top` in a record whose archive had been resized, after which the lag is not judged. The other doubled nine rows that were checks, which the history's check leaves out.
Both were caught where their checks apply, among 21 further plants, which also covered the front and the wide island's restart. All 21 were caught.

## A quick restart held up repair

In seed 12, two peers were in a crash loop. For the next 30 s, `status` counted about 270 missing copies and 263 entries at risk, and `under_replicated_s` reached 34. The events show that one peer confirmed none of three offers from 74 s to 114 s. Two others were held up for about 10 s.

A sender keeps a slot for each batch until the receiver reports it, and has two slots for each receiver. It looked twice a second whether the receiver was down. Here both were shown as down for under 0.7 s. So the batches for the dead process kept their slots until their timeouts, of 10 s or 40 s, and the new process got nothing from that sender.
Nothing was lost, but a last holder would have missed P1's 30 s. 0.5.0 has the same code.

The sender now gives a batch up once its receiver has another incarnation. [The test](../tests/peer/test_transfer.py) fails without that.
Three records of only crash loops on each side of the fix say nothing: the old code did not meet the bug again, and the disk stalled in some.

## `top` lags because cores are starved

[The last check](client-records-of-0.6.0.md#what-fell-short) saw `top` up to 15 s behind, and could not tell overload from a flaw of the wide island or the distribution.
Here five peers ran with no fault on two cores and a tmpfs, with evaluations of 50 ms, beside processes that only burn CPU. The lag is the age of the oldest result that belongs in a list and is absent. Each cell has the median and the worst of one run, in seconds.

| Busy processes on the two cores | Wide island | OpenAI-ES | Noisy OpenAI-ES |
|---|---|---|---|
| 0 | 1.5, 2.9 | 1.2, 3.1 | 0.9, 2.2 to 2.4 in three runs; 1.5, 8.1 in one |
| 10 | 1.8, 4.1 | 1.4, 3.6 | 3.7, 13.4 |
| 20 | 6.7, 19.8 | 6.5, 27.2 | 2.8, 11.4 |
| 40 | 7.8, 31.0 | 14.6, 40.5 | 7.1, 22.4 |

Even the first row's cores were not idle, since simulations ran there too, and may have taken half.
So the 5 s hold on cores that suffice, and overload alone breaks them, whatever the search. In the one slow run without such processes, the machine's load was 350 and its host took 22% of the cores' time. The three others repeat it.
An earlier series on the disk had the same shape: at worst 3.8 s with none, and 9 and 15 s with 20.

**No list called a wrong rank exact, at any load.** With 20 or more, under half of the lists were wholly exact. The guarantees said that overload lowers the exact ranks, but not that `top` is then over 5 s behind. They now do.
With 40, one read also took over 8 s, and `status` named a starved peer as slow.

## Other flags

| Seeds | Flag | Trace |
|---|---|---|
| 1005, 1008 | Six reads took over 8 s; `top` was 7.8 s behind; a history lacked 579 rows | The probe's syncs took 1.3 to 6.9 s at those times. The history named the files that it could not read, and counted the rows. Later ones had them |
| 1012, 2001, 2003 | `top` was up to 10, 7 and 22 s behind, and called no wrong rank exact | **Not traced to the end.** These had the most starved cores of the last records: in a typical second, the probe's sleep ended 50 ms late. All three are noisy, but the same searches were at most 4.5 s behind in seeds 31 and 35, where it was 8 to 17 ms late. In 2003, results of 300 KB got their copies 21 s after a partition had ended. In 2001, one peer ended no evaluation for 8 s while others joined, and logged no cause |
| 38, 14 | A call of `breed` had its cost in two rows of the history | In 38 a retired peer came back, and both it and its adopters had evaluated 14 of its paid children. The rows added up to 3,427, where `status` and the bill had 3,413. That is a [known issue](../docs/known-issues.md). In 14 a repeated backup kept one row of a wiped zone, whose child was then evaluated again. The checker now allows both, and counts them |
| 39 | `top` was up to 10.5 s behind, and `lineages` 6.5 s | 3% of the results were flukes, and a repeat took 0.8 to 1.6 s, so records queued. The lists that were looked at called no rank exact. [The earlier check](client-records-of-0.6.0.md#other-flags) saw the same |
| 39 | A failed evaluation had no row | Just after a fluke, the peer tried one failing structure four times, and counted the last. The checker now allows that |
| 35 | A noisy run's first result had no row | It was made again after the baseline, as the changelog says. The checker now allows that |
| 3, 16 | An array's score was listed under another id | Two generations can have one centre, as after an import, so one array has two ids. The checker now allows that |
| 15 | Failures that the log lacked | The clients had submitted numbers outside the space of the `Command` |
| 22, 23 | Reads were refused 35 s after a crash loop; `top` was 8 s behind | The machine's disk stalled. Three peers logged that it had not answered for 15 s; in 23 one was passed over for its disk |
| 400 | A traceback from `export` | The source was replaced during the record. Later records ran on a copy |

## What it does not show

A seed chooses the faults and not their timing, so a few clean records are weak evidence. The checker is lenient for some seconds around each fault, and faults were frequent: the lag of `top` is judged only from 10 s after one.
Each mix of features has only one or two of the last records, and no ring had much over a dozen peers.
