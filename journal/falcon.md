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

These are the misses of the runs above. [Later runs at full size](#at-full-size) followed up the simulated ones.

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

## At full size

[The figures](figures-of-0.4.0.md#simulated-at-full-size) each name their commit. No run breached a promise. Everything in this section is simulated.

### Reads across far zones

Every wait allowed four times the median round trip, a margin that is meant for load. At 60 ms a hub therefore waited 276 ms for a committee that had lost a third of its seats,
and each relay of the poll that followed waited 520 ms for its dead peers. That lasted until the zone was found down.

The trials had 72 one-core peers and 60 reads a second for 30 s. One peer lost power at 3 s, and a zone vanished at 16 s. Each row sums seeds 0 to 3, and adds to the row above.

| Change | `best` in the 5 s of the loss: median, ms; over 360 ms, of 685 | `top` before it: over 360 ms, of 600 | Messages a peer a second |
|---|---|---|---|
| None | 689; 506 | 27 | 56 |
| Polls and the committee count the way to a far site once | 454; 468 | 5 | 56 |
| After the committee was awaited in vain, readers go straight to a poll | 283; 179 | 5 | 52 |
| **The first wave's relays wait one round trip, not two, and a near hub is not awaited for longer than a far one** | 233; 140 | 7 | 55 |
| Not kept: ask the next hub after 220 ms, not 350 | 224; 112 | 7 | 62 |
| Not kept: space a hub's rounds by the load alone, and let `top` ask for polls at any distance | 204; 98 | 6 | 70 |

The second, third and last rows are of a prototype. The last two changes gain little for their messages. Only waits changed, and no quorum, so P4 does not depend on any of this.
A peer counts as far only if it has never answered within 20 ms, so waits within one site are as they were.

At full size on `f7bc9132`, the p99 was 419 ms for `best` and 770 ms for `top`. Both still miss 360. The earlier 748 and 1,233 were of a ring with fewer evaluators, so the table is the fair comparison.

- Of the 71 slow reads of `best`, 37 began around the loss, and 26 during the two epochs that retired the zone.
- `top` took up to 1.9 s at two other moments. I take them for single crashes, after which it waits for a poll, but did not trace them.
- The median of 124 ms is two round trips of 61.5 ms and the client's hop. Only asking the committee without a hub would lower it, [at 48 messages a read](read-committee.md).

### Heirs repeated what they adopted

With all its evaluators, `falcon-far` evaluated 1.3% of its structures twice, and the others' goodput fell by 16 points in the wave.

My first two guesses were wrong. I expected that new owners lacked the leavers' claims, and then that a leaver told too few of its last ids. With 160 peers and slow settling, there was one repeat whether it told those of 10 s or of 48.
In the large run, 99% of the wave's repeats were at peers that had not bred the structure. Every holder of a former member's state adopts its waiting children, and only claims keep the holders apart.
An heir claimed all of them at once. When its copies lagged it put them off, and took each unanswered claim for granted. Such a child later ignores a rival's grant. At 2 ms the refusal has usually come by then, and at 60 ms it has not.

One run each of 60 peers with the mixed widths, 60 ms apart, of which 30 got notice:

| Change | Evaluated twice, of 36,000 | The others' fall, points |
|---|---|---|
| None | 999 | 6.5 |
| **A lagging copy grants no unanswered claim** | 703 | 5.3 |
| That, and adopted children always ask for an answer. Not kept | 580 | 5.8 |
| The first, and adopted children are claimed no further ahead than a peer's own. Taken back | 357 | 4.6 |

The last change was not tried alone, and the remaining repeats are not traced.
At full size, with the first change and the last, repeats fell from 1.32% to 0.18% and the wave's cost from 16.3 points to 0.5, and goodput rose from 97.26% to 98.42%.
That run, on `5423daad`, had p99s of 377 and 494 ms. No read was changed between the two, so their difference shows the spread.

**Those are not the released figures.** The last change made the small `falcon` of `tests/proving/check/test_outage.py` miss the wave's 3 points with 5 seeds of 24, against 1 without it. So `54b449c2` took it back, and only the first change remains.
The whole of `falcon-far` was not run on that code. A wave alone was, once on each commit: 313 peers with all their evaluators and islands of 50, for 20 s, with notice to 156 after 3 s.

| Commit | Evaluated twice, of 175,000 | The others' fall, points |
|---|---|---|
| `f7bc9132`, with neither change | 7,671 | 10.1 |
| **`54b449c2`, with the first** | 2,536 | 4.6 |
| `5423daad`, with both | 1,503 | 4.2 |

### The other misses

- **`falcon-narrow` needed no change.** On `34c9786c` the wave cost 0.8 points, and the p99 of `best` was 255 ms. It is one run, and I did not find out which change had helped.
- **Its measure "archive copies restored" gives 60 s**, while the disks had all copies after 5 s. That measure waits for each segment's `supplied` event, which an empty segment never logs, and this ring has two entries a segment. I infer that this is the whole difference.
- **Goodput through both faults** is 98.94% in `falcon`. It is 99.9% from 10 s after the loss until the retirement, and 82% in the 5 s in which the leavers hand over and do not evaluate.
- **`kestrel-aged` sends 44 KB/s of control traffic a peer**, against 5 in `kestrel`, and the simulation grew by about 80 KB a second for each peer. Neither is traced.
  A profile showed peers adding ids to the catalogue, which the prepared disks lack, so it may end once that is complete. With full weights, the target of 160 KB/s is in doubt.

### What these runs cost

| | `kestrel` | `-fast` | `-aged` | `falcon` | `-narrow` | `-far` | `-fast` | `-heavy` | `half-drains` |
|---|---|---|---|---|---|---|---|---|---|
| CPU-minutes; GB | 23; 9 | 42; 14 | 41 without the checker; 31 | 30; 9 | 40; 17 | 27; 9 | 28; 7 | 1; 0.1 | 14; 10 |

- Debian's optimised Python, with its heap on huge pages, took 52 s for a ring of 48 peers where a plain build took 77 s. The large runs used both.
- Islands that fill within a second offer all their founders to the archive before there is a floor. `falcon` then took over 3 CPU-minutes for a tenth of a second. With `fill_cost_s = 0.1`, its whole warm-up took 15.
- The runs that compare traffic let their peers share equal configs and member rows, to save memory.

## At a tenth of the size, for 0.6.0

Simulated with seed 0, once each, by `evoring simulate NAME --peers N --measures`. `falcon-heavy` is at its full size. The others have a 25th of the weights and bandwidth. Every run kept every promise that it exercised. Misses are bold.

| Measure | Target | `falcon`, 31 peers | `-far`, 31 | `-narrow`, 200 | `-heavy`, before | `-heavy` |
|---|---|---|---|---|---|---|
| Goodput, % | 99; heavy 95 | 99.18 | **98.95** | **98.58** | **80.4** | **85.8** |
| Zone lost: copies restored; retired after the order's time, s | 30; 10 | 3; 2.6 | 4; 4.5 | 3; 2.3 | 8; 4.7 | 8; 4.7 |
| The others' fall, points; for how long, s | 3; 30 | 0.9; 0 | 1.6; 5 | 1.0; 5 | **58; 95** | **7; 95** |
| Wave: leavers that did not hand over | 0 | 0 | 0 | 0 | **6 of 6** | **3** |
| The others' fall, points | 3 | 0 | 0 | 0 | **41** | **26** |
| `best`, p50 and p99, ms | 20, 300; far 120, 360 | 8, 51 | **127, 446** | 9, 108 | 7, 19 | 7, 19 |
| `top`, likewise | | 9, 27 | **127**, 245 | 9, 104 | 7, 20 | 7, 20 |
| `best` and `top` answered, % | 99.9 | 100 | 100 | 100 | 100 | 100 |
| Oldest count; last done to finished, s | 5; 10 | 3.4; 0.2 | 3.1; 1.0 | 2.7; 1.3 | 3.8; 0.2 | **5.9**; 0.2 |

- **`falcon-fast` did not end** in 30 minutes on a shared core, so it has no figures.
- The runs are of `ad4ef260`. With the first wide island, on `e40f542e`, the fall after the zone was 3.0, 3.9 and 5.9 points. Before it, that of `falcon` was 0.5. The misses of goodput are not traced.
- The last column has [the changes to waves and adoption](heavy-waves.md#choosing-the-heirs), and also everything else that landed between the two runs. The choice of heirs alone gave 79.5% and 4 misses.

## Two earlier changes, reviewed

- "Let the checker see that a peer which has moved can be stranded" is right. It excuses a retirement only if the peer has a new address, nobody was given it, and no address that the peer can know was alive for over a second. A drill never records a move, and so gets no such excuse.
- "Require again that a paused peer stops within its grace" is right. Its test passed three times on a loaded machine, and fails if the launcher sends no SIGCONT.

### Where the goodput goes

From the histories of seed 0 at a tenth, in points of the whole run:

| | `-far` | `-narrow` |
|---|---|---|
| Goodput, % | 98.96 | 98.53 |
| Leavers, from their last result until they exit, about 1.6 s each | 0.46 | 0.51 |
| The lost zone's results that had no copy yet, and other work that was rolled back | 0.21 | 0.32 |
| Evaluations that were under way at a crash | 0.16 | 0.10 |
| Structures evaluated twice, mostly in the 10 s after the loss and after the retirement; and repeats of records | 0.13 | 0.25 |
| Idle between two evaluations | 0.09 | 0.34 |

None of it is a link's doing. The faults themselves take 0.4 points. A leaver could go on evaluating until the ring has marked it, for 0.1 points by estimate. That was not built, as waves on real machines [miss their notice for lack of CPU](bugs/wave-on-starved-cores.md).

### A hub that vanishes

Nearly all of `falcon-far`'s slow reads of `best` fell into the 2.6 s after the loss. The hub was in the lost zone, and every read waited for it in vain until it was found down. In a ring of over 32, a reader checks a hub that it has passed over, and asks the next one meanwhile. A smaller ring now does too.
With 31 peers 60 ms apart and the hub's zone lost, 120, 90 and 125 of about 260 reads took over 360 ms on three simulated seeds, and now 29, 23 and 30 do. Those are each reader's first.
