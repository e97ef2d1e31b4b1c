# The outside check of 0.6.0

A model that wrote none of the ring listed what the brief and the manual promise. It recorded what clients sent and got back while real peers failed, and judged each record by that list and by the fitness function's own log.
The load script and the checker are not in this repository. They extend [those of 0.4.0](client-records-of-0.4.0.md).

@HEAD@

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

@TABLE@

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

@DOCTOR@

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

So the 5 s hold on cores that suffice, and overload alone breaks them, whatever the search. In the one slow run without such processes, the machine's load was 350 and its host took 22% of the cores' time. The three others repeat it.
An earlier series on the disk had the same shape: at worst 3.8 s with none, and 9 and 15 s with 20.

**No list called a wrong rank exact, at any load.** With 20 or more, under half of the lists were wholly exact. The guarantees said that overload lowers the exact ranks, but not that `top` is then over 5 s behind. They now do.
With 40, one read also took over 8 s, and `status` named a starved peer as slow.

## Other flags

@FLAGS@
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
Each mix of features has only one or two of the last records, and no ring had over 14 peers in all.
