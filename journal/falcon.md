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
RAND4

## `falcon`

One run of each, with seed 0. Bold figures miss their target. Reads are timed over the whole 140 s, which hold both faults.

**Simulated.** Work costs no CPU here, so the goodput is not the one that the target means. All runs had `--lighter 25`: weights of 1,000 bytes on links of 50 MB/s. They began before the fix of the standing order.

SIMTABLE

**Real peers**, slept, with the full weights. They shared 3 cores and one disk, on a machine with 32 cores and a load average of about 60. The mixed rings had a sixteenth of their evaluators, and 24 peers got 25 requests a second.

REALTABLE

## What is still missed

- **Reads across far zones.** The median is two round trips of 61.5 ms and the client's own hop. Of the 173 reads of `best` that took over 360 ms, 129 fell into the 3 s before the lost zone was found down.
  The others are nearly 1% by themselves. `top` also took up to 1.9 s just after some single crashes, probably while it waited for a fresh poll.
- **A wave on full cores.** With 48 peers on 3 cores, 16 of 18 leavers were still handing over after their 7 s. They exited as members, and so took the majority with them. Nothing acknowledged was lost, but the run could not finish without `recover`.
- **`falcon-fast` at a tenth** was given up. It took 41 s of CPU for each simulated second.

## What it costs

My guess was that weights are the cost. They decide the memory, but the time goes into messages and timers, about 2 ms for each evaluation on this busy machine. So `--lighter` scales the weights, and the simulator still carries real bytes.
`falcon` took 45 CPU-minutes and 8.3 GB, of which 12 minutes went into filling the islands. The checker then spent minutes inserting 1.3 million results into a sorted list one by one, and now merges them.
