# Against Ray

## Ray at its best

The first comparison, below, gave the ring a lead of 3 to 10 times under churn. It said that shared storage and a register of ids should close most of that.
With both, Ray is ahead. [Performance](figures-before-0.4.0.md#against-earlier-releases-and-ray) has every run, and `studies/against_ray` the code.

| Part | How |
|---|---|
| Search | One actor a core, with a peer's 4 islands of 200 and the same workload. It is pinned, and Ray's own processes share those cores. |
| Register | One actor. A searcher claims 8 s of children in one call, a batch ahead, and migrants ride on that call. No run had a repeat. |
| Checkpoints | Appended and synced by another thread; only results that enter an island keep their weights. A local folder stands in for shared storage. |
| Ray's background | No dashboard, metrics, task events, log monitor or autoscaler. |
| Crashes | SIGKILL, from the scenario's own schedule. Time counts from the call that makes the new actor. |
| Goodput | From the fitness function's log. A result is kept if it is the first of its id in a checkpoint. |

In Ray's favour: its head, register and storage never fail and cost no network; a crash spares the raylet; its processes may use the core of an actor that is
down; parents are up to 16 s old; and it keeps no archive and serves no clients.

Tuning was on 7 cores at 50 ms without faults, one run each. Runs side by side differ by about 0.3 point, so only the trends count.

| Checkpoint every, s (batches of 4 s) | 0.1 | 0.25 | 0.5 | 1 | 2 |
|---|---|---|---|---|---|
| Waste, points | 2.92 | 2.44 | 2.87 | 2.24, 1.69 | 1.62 |

Batches of 1, 2 and 8 s wasted 1.98, 1.86 and 1.75. Ray gets 8 s, and saves every 2 s without faults and every 0.25 s under churn, where it rolls back 0.1 point.

Two bugs of ours cost Ray before we found them. A batch sized for the cheap fill held 100 full evaluations, so an actor reported nothing for 80 s, and 14 to 28%
counted as rolled back. And in the second round we could not read Ray's figures, probably as it printed a notice after them; that round's two runs were made again.

The ring's case against this Ray is that it has no head, register or storage to lose. It is not speed.

## The first comparison

Ray with one actor an island is what a lab would otherwise use. The aims: within 1 point of it with no faults, and at
most half its waste under churn. Waste is 100% less goodput. Measured on commit `c97c68d` against Ray 2.61.0, with burnt
costs, on the same 16 cores of a 32-core AMD EPYC VM with ext4. Medians of three alternating runs:

| Waste, % | 50 ms: ring | Ray | ratio | 0.8 s: ring | Ray | ratio |
|---|---|---|---|---|---|---|
| No faults, measured | 3.78 | 4.05 | | 0.77 | 1.30 | |
| 34% crash a minute, measured | 5.55 | 17.35 | 0.32 | 2.08 | 14.87 | 0.14 |
| ... with rediscovery | 5.58 | 24.24 | 0.23 | 2.25 | 23.24 | 0.10 |
| 3% a minute for 300 s, computed | 3.9 | 6.8 | **0.57** | 0.9 | 4.1 | 0.21 |
| ... with rediscovery | 4.0 | 15.7 | 0.25 | 1.0 | 13.9 | 0.07 |

One case misses: 50 ms at the standard rate without rediscovery, where both sides' steady overhead outweighs the crashes.
The lead comes from empty disks and repeats. Forgive Ray its empty disks and leave out rediscovery, and the ratios are
0.76 (50 ms) and 0.44 (0.8 s) at the raised rate, and 0.89 and 0.52 at the standard one.

### Method

The ring ran `evoring drill FILE --cost burnt --pin --json`; no run breached a promise. Ray's harness is not part of this
repository. It has 16 detached actors with `max_restarts=-1` and a steady-state search in each. An actor sends its best
to a neighbour every 20 evaluations, and writes a synced checkpoint to its own disk.

| Difference | How it was handled |
|---|---|
| Work | Both run `proving.workload.Workload`, and both are scored from its log by the rules of `check/goodput.py`. Ray's scorer is separate code; without faults it agrees with a plain count of evaluations to 0.1 point at 50 ms and 0.4 at 0.8 s. |
| State | An actor holds 800 candidates of 25 KB, as a peer's 4 islands do. Its checkpoint is 20 MB. Checkpoints are staggered. |
| Window | 40 s without faults and 100 s with, after 15 s (Ray) or 18 s (ring) in which the populations fill. |
| Crashes | 3% a minute is one crash in such a run, so both get the same 9: at 4 s, 10 s (3 neighbours) and 38 s with the disk intact; at 46 s with a disk 30 s old; at 26, 54 and 68 s with an empty one. Each round has other victims. |
| Down time | 20 s, and not counted as available. Ray would restart an actor at once, so it is frozen, and killed when it is due back. Time counts from the new process's launch. |
| Empty disk | Ray loses the island's whole history, but only the part inside the window is counted. The three crashes average the window's middle. Its refill is nearly free and counts as kept. |
| Rediscovery | Ray does not look at ids, so one run gives both figures: repeats counted as kept, or not. The ring has separate runs at 50 ms; at 0.8 s its figure without rediscovery also counts repeats as kept. |
| Clients | The ring serves its share of the standard load, 2.7 requests a second, and keeps an archive. Ray does neither. |

Not equal, in Ray's favour: its head and raylet never die, and its processes may use a crashed actor's core, while each
peer is pinned. In the ring's favour: the drill and its clients run on other cores, and no 20 s absence outlasts the
wait before a third holder is replaced (133 s), which about a ninth of the standard absences do.

A set of seen ids in each actor would save Ray only 1.5 to 2.5 points, as most repeats are another island's. Shared
storage for checkpoints and a central actor for ids should remove most of its remaining loss. We did not build those.

### Ray's checkpoint interval

One run each, at 50 ms under the 9 crashes, without rediscovery. A checkpoint took 23 to 27 ms.

| Interval, s | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Goodput, % | 83.38 | 84.41 | 84.50 | 83.69 | 82.02 |
| Spent saving, % | 2.55 | 1.23 | 0.61 | 0.29 | 0.14 |
| Rolled back on intact and old disks, % | 2.29 | 2.51 | 3.07 | 4.20 | 5.99 |

Ray gets 3 s under these crashes. Young's rule, the root of 2 x cost x time between crashes, gives that too, and 12 s at
the standard rate. The runs without faults use 12 s; saving then costs Ray 0.2 to 0.35 points.

### Every run

| Goodput, % | 50 ms: round 1 | 2 | 3 | 0.8 s: round 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| No faults: ring | 96.34 | 96.22 | 96.08 | 99.23 | 99.19 | 99.23 |
| No faults: Ray | 95.95 | 95.80 | 96.60 | 98.68 | 98.70 | 98.80 |
| No faults: Ray, repeats not kept | 86.91 | 86.47 | 87.44 | 91.37 | 87.70 | 88.75 |
| Crashes: ring | 94.32 | 94.45 | 94.97 | 97.75 | 97.96 | 97.92 |
| Crashes: Ray | 82.31 | 82.65 | 84.81 | 85.13 | 85.21 | 84.63 |
| Crashes and rediscovery: ring | 93.94 | 94.42 | 96.55 | 97.69 | 97.79 | 97.75 |
| Crashes and rediscovery: Ray | 75.41 | 75.76 | 77.16 | 77.56 | 76.27 | 76.76 |

Under crashes the ring rolled back 0.10 to 0.17 points; nearly all the rest is its own CPU and its restarts. Ray lost 10.0
to 10.3 points to empty disks, 2.1 to 2.3 to the old one and 0.2 to 0.8 on intact ones.

The VM of the 50 ms rounds was slower for both sides until the last two runs (84.81 and 96.55), probably from other
tenants: Ray's checkpoint took 34 to 44 ms and then 26. So round 3's pair without rediscovery favours Ray. Without faults
the ring's own CPU was 1.9 to 2.0 ms an evaluation there. On the VM of the interval runs, one pair without faults gave the
ring 97.36 (commit `097c568`, 1.33 ms) and Ray 97.81 (200 candidates, saved every 10 s).

### The standard rate, computed

The 9 crashes in 1,420 available core-seconds are 12.7 times the standard rate. The ring's figure is its waste without
faults, plus a 12.7th of what the crashes added, plus its repeats. Ray's is its waste without faults, plus these shares of
its useful time: 0.17% on intact disks (half an interval each), 0.18% on old ones (36 s each), 0.03% for launches, and 2.5%
for empty disks (1% a minute, each losing half of 300 s); then its repeats. The standard scenario's two bursts are left
out on both sides.

The term for empty disks grows with the run and the ring's does not, so the 50 ms case reaches a half in a run of about
7 minutes. That follows from counting a lost island's history as waste, although its migrants live on elsewhere.
