# `falcon` on real machines

## The questions

On 0.4.0, [three quarters of a wave missed its notice](release-on-many-machines.md#the-wave) on real machines, though every leaver handed over in the simulator, and `best` took up to a second.
The handover has since been changed, and transfers have a scheduler. The simulator again says that all is well, but it charges little CPU, and one machine cannot hold 313 peers with 10,000 evaluators.

1. **Does every leaver now hand over, and what does `best` take through the loss and the wave?** The first run repeats the second one of 0.4.0: 36 machines of 4 cores, slept evaluations, full weights, and 9.8 s for leaving.
2. That run filled the cores of the three machines with the most evaluators. **Are its misses the rig's or the ring's, and did 0.5.0 have them?** Both versions then ran in turn on 60 machines of 8 cores.

The two clusters took 15 and 93 core-hours. Each column is one run. `python -m studies.speed.falcon` writes the scenario, and `leave_within_s = 9.8` is added to its wave.

## Results

| Measure | Target | 480 cores (`414e02eb`) | 0.5.0, 480 cores | 144 cores (`681f4986`) | 0.4.0, 144 cores |
|---|---|---|---|---|---|
| Promises breached | None | None | None | **P8, P9, progress** | **Progress** |
| Leavers that handed over, of 97; the last, s | All | 97; 8.0 | 97; 9.7 | **41** | **26** |
| Goodput through both faults, % | 99 | **96.3** | **96.2** | **81.9** | **90.3** |
| The others' fall at the loss, points; for how long, s | 3; 30 | 2.2; 5 | 2.4; 10 | **45**; 20 | **23**; 15 |
| Copies restored, p99, s | 30 | 2.3 | 7.5 | 5.5 | 2.9 |
| Retired after the order's time, s | 10 | 3.4 | 4.2 | **11.4** | 4.6 |
| `best`, p50 and p99, ms | 20, 300 | **31**, 298 | **32**, 285 | **62, 3,073** | **26, 1,069** |
| `top`, p50 and p99, ms | 20, 300 | **32**, 241 | **32, 308** | **79, 2,926** | **29, 1,286** |
| `best` answered, % | 99.9 | 100 | 100 | **99.75** | 99.97 |
| The ring's CPU for each evaluation, ms | | 4.9 | 3.5 | 6.0 | |

**With enough CPU every leaver hands over, and so it does in 0.5.0.** We had expected to credit the scheduler with that. What it may have gained here is the time to restore copies, and 1.7 s of the wave, which one run each cannot establish.
The scenario itself has 10,000 cores, so even the larger rig has a twentieth of them. Its host took 5% of the median machine's time, and up to 28% of the worst one's. The least round trip was 3 ms.

**This release spends 40% more CPU on each evaluation than 0.5.0 did here,** and sends 22% more messages. That is not traced. The wide island, the repeats of records and the accounts of goodput are new since then.

## Where the 3.7 points go

Evaluators were idle for 2.7 points, 0.8 were rolled back with the lost zone and the crashes, and 0.2 were repeats. This is how busy the evaluators of the two surviving zones were, in percent, with those of crashed peers counted as idle:

| Evaluators of a peer | 4 | 16 | 64 | 192 |
|---|---|---|---|---|
| The 20 s before the loss | 98 | 100 | 100 | 100 |
| From the loss to the wave | 95 | 100 | 99 | 95 |

The twelve widest peers hold over a third of these evaluators, and each has one event loop. Eight of their loops were sampled for 20 s around the retirement, but only 769 samples came back. 44% of those were in the loop's own native code or idle, and the largest named share, 9%, went to loops over all of a peer's slots (`held_failures`, `collect_if_any`).
`launch` and `join` would run several peers on such a machine. The drill does not.

## On a rig that is too small

With 144 cores, three machines had 430 to 700 evaluators on 4 cores. Their peers stayed at 2.5 cores whatever the load. We take those machines to have been full, but did not record their other time.
The retirement of the lost zone, when 104 peers' islands are adopted and copied again, then took everybody's evaluators down to half, and the wave came before the ring had recovered.

- **P9.** A peer of 192 evaluators on one of those machines reported a slow link at 153 s, and sent 0.1 MB/s from then on. It stopped evaluating at about 160 s, as it should, since its copies were from 145 s.
  It could not hand over in the wave, and its disk went at 178 s. So 712 evaluations were lost: its last 15 s of work, but work that was up to 33 s old. [The cause](#a-long-round-trip-passes-for-a-narrow-link) is below.
- **P8.** 30 lists breached it. The three that the checker printed came just as the measures began, and called too few ranks exact.
- **Progress.** 54 leavers exited with status 3.

This is worse than 0.4.0 on the same rig, though on another host, and the dearer evaluations are the likely cause. No acknowledged entry was lost in any of the three runs.

## A long round trip passes for a narrow link

Four of the nine peers on that machine reported a slow link at some time, which they judge by small calls that take over 0.5 s. So its round trips were long, and we first took the loss for P9's exception on narrow links.
But the scheduler sizes a batch to take one second, and makes the next one smaller whenever one takes longer. If the round trip alone is over a second, batches shrink to 32 KB and stay there, however wide the link is.

The simulator shows the same rate with no other load. One peer of 64 evaluators makes 2 MB a second, and from 8 s on all that it sends is delayed. These are single runs:

| Delay, s | It sends, MB/s | The oldest result that the other zones lack, s | It evaluates |
|---|---|---|---|
| 0 | 6 | 1 | All the time |
| 0.6 | 0.2 to 0.8 | Up to about 10 | Not until the delay ends |
| 1.2 | 0.17 | Over 40, and rising until the delay ends | The same |
| 1.2, with batches of at least 1 MB | Uneven | Up to about 24 | The same |

This was [fixed later](bugs/batches-shrink-for-a-long-round-trip.md). Large batches alone do not keep the 15 s, and they would block narrow links. Taking a small call's round trip off a batch's time was not tried then: on a narrow link that round trip is the queue which the batches themselves have made.
A fix needs to tell the two apart, as by whether a smaller batch came sooner.
