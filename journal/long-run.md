# Hours on real machines

Nothing had run for more than minutes on separate machines. `studies/long_run` runs the pitch search on 16 virtual machines of one core
each, with 20 client requests a second from another. Each machine crashes its own launcher and peer with a chance of 3% a minute, and
starts them again after 5 to 60 s, one time in three on an empty disk. It reads its gauges every minute.

The fitness function logs every evaluation, with a checksum of its weights. The judge takes the truth from that log alone.

## The run

It lasted 133 minutes, 120 of them on 16 machines or more, and made 13.6 million evaluations. The machines were AMD EPYC ones whose traffic goes through a
tunnel on the same core. An evaluation burns 6 to 8 ms: networks have at most 8 inputs and 6 units, and train for two steps. Python's overhead
keeps it from being cheaper, so **the busiest peer made 0.9 million, and none passed the 2 million of a three-week run**.

| Minute | The operator | What followed |
|---|---|---|
| 0 | `start` on 13 machines, at `5a2221e` | |
| 12, 14 | Kills every launcher and starts it again; adds 3 machines, then 8 | The launchers took their peers over |
| 18 | `drain --until-left` for 8 | [It returned too soon](#what-it-found) |
| 20 | `history` | 2.4 million rows in 78 s |
| 23 | Cuts 6 machines off from 10 for 5 minutes | Only the smaller side refused reads. The larger found no holder in reach for 47. All were up within 3 s of the heal |
| 30 | `configure islands.population=300 archive.disk_mb=120`; `history.disk_mb = 40` and a rolling restart | The history had its new size from minute 50 |
| 37 | Copies each folder with `cp -a`, while its peer runs | |
| 68 | Cuts the power of all 16, which drops unsynced writes | All `resumed`. The best was read 2 s after the launch, and all evaluated within 6.1 s |
| 69 | Restores 6 machines from those copies, two at a time | Each said that its disk was old, and took a newer copy |
| 72 | `stop`, `export`, `continue` | Finished in 5 s, with the true top 1,000 of 7.6 million |
| 79 | Stops all, upgrades to `d068ba7`, adds 8 machines and drains 7 | The drain took 45 s |
| 103 | Upgrades to `29ba642` | |
| 124 | Drains the last of the first 16 machines | |
| 133 | `stop`, `export` | Finished in 3 s, **with the true top 1,000**, each with the weights that the log has |

There were 67 crashes, 26 of them with the loss of the disk. No restart said `lost`. The best never fell in 92,572 reads, and none of 1,579 acknowledged
submits is gone. The ring counted 13,585,783 evaluations and the logs have 13,587,538. The judge excuses nothing, and fails when a leader, a checksum or a
submit is taken from the ring's answer.

Each cell has the median, then the largest reading or, for a request, the 99th percentile. Evaluations are a peer's. Goodput is the CPU time inside `evaluate`
for each second that a machine was up; at this cost it says whether overhead grows, and nothing about a real search.

| From minute | Evaluations a second | Goodput | Peer's RSS, MB | Disk, MB | Restart, s | `best`, ms | `get`, ms | `top`, ms | Reads answered |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 119 | 74.5% | 94; 101 | 87; 110 | 15.4; 16.1 | 10; 41 | 7; 34 | 10; 48 | 99.61% |
| 10 | 133 | 76.8% | 96; 110 | 104; 177 | 1.7; 2.7 | 10; 44 | 7; 40 | 11; 39 | 99.86% |
| 20 | 126 | 78.4% | 100; 114 | 140; 259 | 4.9; 7.8 | 11; 42 | 7; 37 | 11; 35 | 91.08% |
| 30 | 101 | 75.6% | 98; 118 | 167; 265 | 2.8; 5.4 | 14; 55 | 9; 79 | 14; 57 | 99.58% |
| 40 | 96 | 74.3% | 98; 111 | 184; 271 | 4.1; 4.1 | 14; 60 | 10; 38 | 14; 51 | 99.98% |
| 50 | 108 | 75.2% | 100; 109 | 192; 272 | 2.3; 3.0 | 11; 35 | 8; 30 | 11; 34 | 99.84% |
| 60 | 103 | 74.2% | 99; 110 | 198; 279 | 4.5; 6.1 | 12; 45 | 9; 71 | 12; 78 | 94.74% |
| 70 | 94 | 72.0% | 97; 110 | 193; 282 | 3.5; 5.6 | 12; 52 | 9; 60 | 13; 46 | 96.50% |
| 80 | 100 | 73.4% | 94; 110 | 164; 278 | 2.2; 3.6 | 12; 47 | 9; 48 | 12; 49 | 99.64% |
| 90 | 105 | 76.7% | 94; 104 | 167; 215 | 1.9; 3.0 | 13; 35 | 10; 35 | 13; 36 | 99.82% |
| 100 | 102 | 74.1% | 94; 101 | 174; 218 | 3.9; 4.6 | 13; 53 | 10; 55 | 13; 43 | 95.86% |
| 110 | 99 | 74.9% | 93; 101 | 179; 222 | 2.1; 2.6 | 12; 37 | 9; 33 | 13; 37 | 99.84% |
| 120 | 99 | 75.4% | 95; 104 | 183; 224 | 2.8; 3.3 | 12; 37 | 9; 36 | 13; 37 | 99.78% |
| 130 | 94 | 69.4% | 95; 102 | 180; 226 | 1.4; 1.4 | 13; 34 | 8; 28 | 13; 37 | 100.00% |

The first row's restarts are the first launches, which waited for `start`. A client does not try again, and outside the partition 98% of its failures were
connections to a peer that was not running.

| Gauge | Did it level off? |
|---|---|
| Memory | As far as this run shows. **No process lived for over 40 minutes**, since the operator's steps restart them all. Medians by age are 95, 96, 99 and 101 MB for each 10 minutes, and the largest does not rise. [An earlier soak](soak-and-scale.md) has older processes |
| Disk | Yes, near 195 MB by minute 60. The history stays at its 80 MB. New machines then brought the median down, and their databases were at 83 MB when the run ended, where the old ones had stopped near 100 |
| Restart | Yes: 1 to 4 s for one machine, and 4 to 6 s when all start at once |
| Latency, goodput | Yes, from minute 30. The rate of evaluations follows the size of the networks that lead |

## What it found

**`drain --until-left` said "Left" 12 s before the machines could be switched off.** A peer hands its history over after it has left the config, and the command
watched only the config. It now also waits until the peers no longer answer. No short run had enough history to show that.

That hand-over moves about 2 MB a second, and was cut off after 60 s, so a full history of 400 MB would not have made it. It now gives up only when one file has stalled.
Seven peers with 75 MB each then took 33 to 43 s. **A notice of 14 s is still too short for that**: the newest rows go first, and older ones are lost if both
their holders leave in one wave. We inferred this from the rate, and did not run it. Placing first the files that no staying peer holds would help.

After 20 minutes 0.6% of the history's rows were missing, and the command said so. The largest gaps were those of two peers that each lost its disk within a minute of
another, which probably held the second copy. The archive has three.

## An hour on one machine, with one command

```sh
taskset -c 0,1 .venv/bin/python -m blackbox hour-of-churn --out FOLDER
```

One run, on the peers of commit `98835e3`. Seven peers ran for 63 minutes on two cores, which simulations shared for part of that time. Evaluations **slept** 50 ms, with 2 KB of weights. The budgets were small enough
to matter within the hour: 8 MB for the archive and 2 MB for the history. There were 70 kills, 30 of them with a wiped disk, 38 SIGTERMs, 26 pauses, and 8 joins and 8 drains. There was no partition.

[The outside check](../blackbox/README.md) found no breach in 81,984 requests. At the finish all seven peers gave **the true top 100** by the fitness function's log, which has 449,768 evaluations; the ring counted 449,254.
The best never fell in 14,150 reads, and none of 746 answered submits is gone. Every restart on its own disk said `resumed`, and every one on an empty disk `recovered`.

| Median for each eighth of the run, MB | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| A peer's folder, without its event log | 20.9 | 22.1 | 24.8 | 26.2 | 27.1 | 27.2 | 28.3 | 28.3 |
| RSS of a peer that never restarted | 75.6 | 80.9 | 83.4 | 85.4 | 87.4 | 87.7 | 88.0 | 91.3 |
| RSS of the other such peer | 75.3 | 80.2 | 83.4 | 85.4 | 86.5 | 87.4 | 88.0 | 88.4 |

The largest readings of any peer were 35 MB of disk and 101 MB of memory. The check wants the last quarter within 5% of the one before for memory, and within 10% for disk. Those limits were set before any size was read, and it passed.

**Memory slowed, but was not flat.** The second peer still gained 0.05 MB a minute at the end. The first stepped up by 3 MB near minute 53, and gained 2 MB more. We did not trace either. A peer keeps up to 200,000
known ids in memory, and its share was about 190,000 by the end, so this run ended before that limit could show. [A later run](memory-over-weeks.md) traced the rise to those ids.

The checker had not finished with this record after 5 minutes, since it listed every result for every `top`. It now stops at the last rank that matters, and gave the verdict above in one.

## Three simulated weeks

`python -m studies.long_run.weeks` runs 3 peers with evaluations of 300 s, at `563b9eb`, in two hours of CPU. One peer is killed every day, one loses its disk every
third day, and one never restarts. It prints the peers' largest collections once a day. The run finished, and the checker passed it; with no partition, P7 was not exercised.

| Day | 1 | 7 | 14 | 21 |
|---|---|---|---|---|
| Bytes a second, all peers | 5,135 | 5,788 | 6,135 | 6,260 |
| Known ids | 939 | 5,877 | 11,069 | 15,824 |
| Archive entries | 352 | 1,312 | 2,404 | 3,394 |
| Samples of progress | 461 | 504 | 389 | 474 |

What grows has a limit: the ids, the archive, and a cache of its summaries. Traffic crept up by 0.8% a day until the third week, and we suspected the archive's audits. But 10,000 entries
added only 2% in a short run. It is the list of a peer's last 16 processes: 16 restarts added 590 bytes a second, and 64 added 650.

## The fleet

`studies/fleet` ran on 40 virtual machines of one core, with the operator on another. Each ran `evoring launch --leave-on-exit` under a
standing order of 20 s, with evaluations of 0.2 s (burnt) and 25 KB of weights. Waves take 60% with notice, 20% without, 30% with and 20%
without, in turn. Nobody intervenes until the run has finished by its duration. Then it is continued, 24 machines go without notice, and the operator recovers.

**A new machine is a wiped one**: an empty folder of a new name, on the same virtual machine and address, 5 to 25 s later. One that goes without
notice is frozen, so its kernel still answers. The last 24 were also cut off from the network, a few seconds after they froze.

| Options | none | `--seed 7 --gap-s 35 --rounds 4` | `--seed 20` |
|---|---|---|---|
| Commit | `49db9f9` | `828fe95` | `29ba642` |
| Waves; launches; epochs | 6; 124; 198 | 13; 220; 421 | 6; 124; 196 |
| Left with notice; the slowest | 60 of 60; 4.6 s | 132 of 132; 4.0 s | 60 of 60; 4.5 s |
| A newcomer's first result: median; worst | 2.1; 3.7 s | 1.8; 2.6 s | 1.9; 2.9 s |
| Reads that had no best; falls of the best | 0 of 1,411; 0 | 0 of 1,508; 0 | 0 of 1,409; 0 |
| Finished by itself, with `exact_to` | 1,000 | 832 | 1,000 |
| Acknowledged entries gone by then | 0 of 5,348 | 10 of 5,400 | 2 of 5,379 |
| `recover --confirm`, from launch to exit | 5.0 s | 5.2 s | 5.2 s |
| Leaders that it called lost; without weights at the end | 100; 85 | 51; 47 | 86; 77 |
| Acknowledged entries that it called lost; newly gone at the end | 688; 641 | 239; 225 | 284; 256 |
| `exact_to` after it | 38 | 163 | 10 |
| Ranks called exact that were wrong | 0 | 0 | 0 |

All three holders of each of the 12 entries vanished in the same second. That happened in 2 of the 12 waves without notice, where
[we had reckoned](recover.md#the-fleet) one in five. Ranks are judged without the results that a vanished machine found in its last 5 s: there were
none in two runs and one in the other, and 1 to 4 after the loss. Only reads that a member answered are counted, since the reader also tries frozen machines.

`status` ended the first run with "no peer lost work in this run", after 48 machines had vanished. That line counts the restarts of present members, and now says so.
