# Proving the loss of a zone: P9 and `falcon`

## The problem

The checker excused a lost entry once three disks had gone together, so it excused every lost zone. Scenarios had sites, but no zones, no mix of widths and no preemption.
This work was done by a model that had written neither the placement nor the standing order.

## What the checker demands

[Its README](../src/evoring/proving/check/README.md#p9) has the rules. There were three choices.

| Question | Rejected | Chosen |
|---|---|---|
| Who must hold a copy? | The placement's own answer. A placement that ignores zones would then pass | Any peer outside the zone, once a tenth of the members are there and well. The zones come from the scenario |
| How fresh are adopted islands? | Demanding only that somebody adopts them, which a copy from the first second satisfies | The `adopted` event counts the evaluations that it holds, as `restart` does. The count is the peer's own, and is not checked against its islands |
| What does churn elsewhere excuse? | Everything, as soon as any disk in another zone is lost. In `falcon` one always is | Only the islands that the lost disk should have held. At first any holder that ever left excused too, and 24 of 104 peers were judged; now 99 are |

`tests/proving/check/test_planted_zones.py` plants six bugs, which between them fail each of the seven checks. The simulator keeps no history of evaluations, so only `blackbox` judges that part.

## What it found

| Found by | What | Now |
|---|---|---|
| Two of the first three `blackbox` runs | A lost zone took all the history of some peer, since the second copy could be in the writer's zone | [Fixed](zone-placement.md) |
| A planted bug that was not caught | Two halves retired each other, each finished, and **every verdict passed**. Retired voters counted as lost disks, and a majority of those allows a fork | The standing order's retirements alone allow nothing. A retired place counts as lost only until a newcomer there has caught up |
| `--zones --elastic --peers 4-16 --seed 7200139` | With 100 ms between zones, the last peer was retired 12 s late. The probe took 3 s and began when the time was nearly up, and a second batch waited for the first | Probes begin 4 s ahead and run side by side: 8 s late, of which 7.4 s pass before the peer is found down. `far-zone-retired-late` failed for 2 of 12 seeds, and now for none |

That was the one failure in 410 random scenarios with zones: 60 from 7100000 (`--peers 4-24`), 150 from 7200000 (`--elastic --peers 4-16`) and 200 from 7300000 (`--peers 3-20`). In 160 of them a zone was lost with nothing to excuse a loss.
After the fix, 44 more from 7400000 (`--elastic --peers 4-16`) passed.

## `falcon`

One run of each, with seed 0. Bold figures miss their target. Reads are timed over the whole 140 s, which hold both faults.

**Simulated.** Work costs no CPU here, so the goodput is not the one that the target means. All runs had `--lighter 25`: weights of 1,000 bytes on links of 50 MB/s. They began before the fix of the standing order.

| Measure | Target | `falcon` | `falcon-narrow` | `falcon-far` | `falcon-fast` |
|---|---|---|---|---|---|
| Peers; evaluators | | 313; 10,000 | 2,000; 2,000 | 313; 1,316 | 31; 289 |
| Population of an island | 200 | 200 | 10 | 20 | 50 |
| Promises | All | Kept | Kept | Kept | Kept |
| Goodput, % | 99; fast 98.5 | 99.06 | **98.44** | **98.28** | 99.23 |
| Copies restored, s | 30 | 3 | 4 | 5 | 3 |
| Retired after the order's time, s | 10 | 2.8 | 5.2 | 9.1 | 2.8 |
| Fall at the loss, points; for how long, s | 3; 30 | 1.2; 5 | 2.3; 5 | 0.8; 0 | 0.2; 0 |
| Leavers that handed over; the last, s | All | 111 of 111; 3.5 | 642 of 642; 6.0 | 111 of 111; 4.2 | 8 of 8; 2.5 |
| Fall at the wave, points | 3 | 0 | **8.3** | 1.0 | 0 |
| `best`, p50 and p99, ms | 20, 300; far 120, 360 | 9, 127 | 8, **350** | **125**, **748** | 8, 51 |
| `top`, the same | | 9, 166 | 8, 296 | **125**, **1,233** | 9, 27 |
| Both answered, % | 99.9 | 100 | 100 | 100 | 100 |
| Oldest count, s | 5 | 2.8 | 2.6 | 2.8 | 3.1 |
| Last done to finished, s | 10 | 0.3 | 1.4 | 2.3 | 0.1 |
| CPU-minutes; GB | | 45; 8.3 | 56; 16.5 | 9; 2.0 | 26; 4.0 |

**Real peers**, slept, with the full weights. They shared 3 cores and one disk, on a machine with 32 cores and a load average of about 60. The mixed rings had a sixteenth of their evaluators, and got 25 requests a second, or 50 with 48 peers.

| Measure | `falcon` | `falcon` | `falcon-far` | `falcon-narrow` |
|---|---|---|---|---|
| Peers | 24 | 48 | 24 | 36 |
| Promises | Kept | **The majority was lost** | Kept | Kept |
| Goodput, % | **95.6** | **90.5** | **94.3** | **93.8** |
| Copies restored, p99, s | 5.2 | 7.4 | 6.5 | 4.8 |
| Retired after the order's time, s | 7.6 | 9.5 | 6.1 | 6.2 |
| Fall at the loss, points; for how long, s | 2.7; 5 | **27**; 20 | **5.2**; 20 | **5.2**; 20 |
| Leavers that handed over | 6 of 6 | **2 of 18** | **5 of 6** | **0 of 11** |
| Fall at the wave, points | 2.0 | 0 | 0 | **11.2** |
| `best`, p50 and p99, ms | 16, **484** | **58**, **1,378** | **131**, **901** | **25**, **581** |
| `top`, the same | 19, **577** | **80**, **2,134** | **131**, **1,214** | **28**, **849** |
| `best` and `top` answered, % | 100, 100 | **99.6**, **99.4** | 100, 100 | **99.8**, **99.6** |
| Oldest count, s | 3.7 | 3.1 | **5.4** | 2.2 |
| Last done to finished, s | 0.3 | **Never** | 1.0 | 0.4 |

## What is still missed

- **Reads across far zones.** The median is two round trips of 61.5 ms and the client's own hop. Of the 173 reads of `best` that took over 360 ms, 129 fell into the 4 s before the lost zone was found down.
  The others are nearly 1% by themselves. `top` also took up to 1.9 s just after some single crashes, probably while it waited for a fresh poll.
- **A wave on full cores.** With 48 peers on 3 cores, 16 of 18 leavers were still handing over after their 7 s. They exited as members, and so took the majority with them. Nothing acknowledged was lost, but the run could not finish without `recover`.
  With 36 peers none of 11 left: ten had given up waiting for their hand-over at 5 s, and asked only to lose their votes. The simulator [shows the same from a lack of CPU alone](bugs/wave-on-starved-cores.md).
- **2,000 peers.** The wave cost the others 8.3 points, in repeats and not in idling: they took 9% of the time from 10 to 15 s after the notice. Probably the new owners lacked the leavers' claims.
  All 69 reads of `best` that took over 300 ms began within 7 s of the zone's loss. Bytes and messages were not compared with those at 600 and 4,000 peers.
- **`falcon-fast` at a tenth** was given up. It took 41 s of CPU for each simulated second.

## What it costs

My guess was that weights are the cost. They decide the memory, but the time goes into messages and timers, about 2 ms for each evaluation on this busy machine. So `--lighter` scales the weights, and the simulator still carries real bytes.
12 minutes of `falcon` went into filling the islands. The checker then spent minutes inserting 1.3 million results into a sorted list one by one, and now merges them.
With 2,000 peers the check for late retirements was too slow, and was switched off in the running process. It now remembers who was up when, and passed on the saved history of that run.

## Two earlier changes, reviewed

- "Let the checker see that a peer which has moved can be stranded" is right. It excuses a retirement only if the peer has a new address, nobody was given it, and no address that the peer can know was alive for over a second. A drill never records a move, and so gets no such excuse.
- "Require again that a paused peer stops within its grace" is right. Its test passed three times on a loaded machine, and fails if the launcher sends no SIGCONT.
