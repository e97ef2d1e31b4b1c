# The figures of 0.4.0

These were in [docs/performance.md](../docs/performance.md) until 0.6.0, and were not measured again in the same way. Version 0.5.0 was [slower](cost-of-the-fixes.md).
They have the only runs of 600 one-core peers on real machines, and of every scenario at full size in the simulator. Misses are bold.

## On 600 real cores

Commit `60df67cf`, burnt, as 600 pinned peers on 75 machines, one run each. Clients make 100 requests a second over TLS. Traffic has an MTU of 60,000, and goes through tunnels that use the same cores.
The machines' processors can differ in speed. `kestrel` has all the standard faults, and `kestrel-fast` only the 3% of crashes a minute. No promise was breached.

```sh
python -m studies.speed.series kestrel:300 kestrel-fast+steady:60 \
    --hosts ... --index I --cores 600 --start-at T --key-file K --dir D --logs L      # on every machine
python -m studies.speed.report collected/
```

| Measure | Target | `kestrel`: 0.8 s | `kestrel-fast`: 50 ms |
|---|---|---|---|
| Seconds; crashes | | 300; 120 | 60; 17 |
| Kept evaluations a minute | 40,000 | 41,918 | 662,317 |
| Goodput, % | 99; fast 98 | **96.3** | **93.0** |
| Waste, points | | 2.4 | 5.7 |
| The same, [net of the rig](release-on-many-machines.md#kestrel), at least | 0.6; fast 1.8 | **1.6** | **3.1** |
| The ring's CPU an evaluation, ms | fast 0.7 | 14.7 | **2.2** |
| Evaluated twice, %; dropped | 0.1; 0 | 0.03; 0 | 0.01; 0 |
| Messages a peer a second † | 10 at 0.8 s | **14** | 46 |
| Sent a peer, KB/s | 80; fast 500 | 61 | 329 |
| Finished work lost, worst: own disk; from a copy, s | 0; 3 | 0; 2.4 | 0; 1.4 |
| Launch to evaluation, p95: own disk; from a copy, s | 2; 5 | **2.2**; 1.9 | 1.1; 2.9 |
| [Back to 3 archive copies](copies-restored-on-600-cores.md), p99, s | 10 | 2.8 | 2.5 |
| Token replaced, worst; last done to finished, s | 10; 10 | 2.0; 1.9 | 2.0; 2.2 |
| `best`; `get`, p99, ms | 50; 300 | **63**; 44 | **79**; 66 |
| `best`, median, ms † | 10 | **18** | **23** |
| `top`, p99, ms † | 100 | 42 | 60 |
| Both answered, % | 99.9 | 100 | 100 |
| Memory (PSS) of the worst peer with its evaluator, MB | 120 | **157** | **142** |
| Disk, worst peer, MB | 1,000 | 189 | 150 |

† These were not recorded for these runs. They are the latest there are, [from 152 cores before 0.3.0](figures-before-0.4.0.md#on-real-machines).

## Losing a real zone

`falcon` has 313 peers with 10,000 evaluators in three zones. These runs are **slept**, with the full weights, on 144 cores, so a peer has a seventieth of its real CPU and shares its link and disk.
One zone's machines were cut off and lost power, and their data was never used again. Later, half of the rest got 15 s of notice. `python -m studies.speed.falcon` writes the scenario.

Neither run breached P1 to P9, and both finished. **Most leavers missed their notice**, and stayed members until they were retired. [The journal](release-on-many-machines.md#the-wave) has what is known of that.

| Measure | Target | `34c9786c` | `54b449c2` |
|---|---|---|---|
| Machines; seconds allowed for leaving | | 18; 7 | 36; 9.8 |
| Goodput through both faults, % | 99 | **94.2** | **90.3** |
| Evaluated twice, %; dropped, of 1.3 million | | 0.49; 0 | 0.28; **2** |
| Copies restored, p99, s | 30 | 2.9 | 2.9 |
| Retired after the standing order's time, s | 10 | 4.3 | 4.6 |
| The others' fall after the loss, points; for how long, s | 3; 30 | **12**; 20 | **23**; 15 |
| Leavers that handed over | All | **21 of 97** | **26 of 97** |
| The others' fall at the wave, points | 3 | 0 | 1.8 |
| `best`, p50 and p99, ms | 20, 300 | **26, 729** | **26, 1,069** |
| `top`, p50 and p99, ms | 20, 300 | **28, 759** | **29, 1,286** |
| `best`; `top` answered, % | 99.9 | **99.85**; 100 | 99.97; 100 |
| Oldest count; last done to finished, s | 5; 10 | 2.5; 0.3 | 1.8; 0.3 |

In another slept run, [a quarter of 1,344 real peers drained](mass-drain.md#the-question-for-a-cluster) in 12.4 s, and no read failed (`20dc791`).

## Simulated at full size

These figures are **simulated**, from one run each with seed 0. Every run that was checked kept every promise that it exercised; none has a partition. The simulator runs the real peer code, with these reductions:

- **A peer's own work costs no CPU**, except in the drain below. So the goodput leaves that waste out, and by itself meets no target. CPU for each evaluation and memory are not measured.
- **Weights and bandwidth are a 25th** of the scenario's, except in `falcon-heavy` and the drain. So bytes sent and disk space cannot be held against their targets.
- Islands are first filled more slowly than the scenarios say, which makes the simulation faster. The tables name each changed setting.

```sh
evoring simulate NAME --lighter 25 --toml > run.toml     # then change the settings that the table names
evoring simulate run.toml --measures                     # up to an hour, and 31 GB
```

| Measure | Target | `kestrel` | `kestrel-fast` | `kestrel-aged` |
|---|---|---|---|---|
| Commit | | `34c9786c` | `34c9786c` | `f7bc9132` |
| Peers; `duration_s` | 600; 300 | 600; 300 | 600; 220 | 600; 220 |
| `fill_cost_s`; `warm_up`; `aged_archive_mb` | | 0.05 | 0.05; 48 | 0.05; 48; 4.4 |
| Goodput, % | 99; fast 98 | 99.79 | 99.59 | 99.78 |
| Kept evaluations a minute | 40,000 | 43,416 | 691,468 | 43,294 |
| Evaluated twice; in the minute when 30 rejoin, % | 0.1; 1 | 0.04; 0.02 | 0.02; 0.01 | 0.04; 0.04 |
| Dropped | 0 | 0 | 0 | 0 |
| Sent a peer with the lighter weights, KB/s | | 12 | 40 | 57 |
| Finished work lost, worst: own disk; from a copy, s | 0; 3 | 0; 2.4 | 0; 1.9 | 0; 2.4 |
| Launch to evaluation, p95: own disk; from a copy, s | 2; 5 | 1.6; 1.6 | 1.6; 1.6 | 1.6; 1.6 |
| Back to 3 archive copies, p99, s | 10 | 3.0 | 2.6 | 3.3 |
| Token replaced, worst; last done to finished, s | 10; 10 | 2.0; 1.0 | 2.0; 1.7 | 2.0; 1.0 |
| `best`; `get`, p99, ms | 50; 300 | 13; 4 | 13; 4 | 13; 4 |
| Both answered, % | 99.9 | 100 | 100 | 100 |

The two shorter runs see only the first 15 s after the rejoin. The aged disks have as many entries as the scenario's, but a 23rd of its known ids. 44 of their 57 KB/s are control traffic, which was not traced.

In `falcon`, a third of the machines vanish with their disks, and later half of the rest get notice. Goodput and reads are measured through both.

| Measure | Target | `falcon` | `-narrow` | `-far` | `-fast` | `-heavy` |
|---|---|---|---|---|---|---|
| Commit | | `34c9786c` | `34c9786c` | `f7bc9132` | `f7bc9132` | `54b449c2` |
| Peers; evaluators | | 313; 10,000 | 2,000; 2,000 | 313; 10,000 | 31; 1,156 | 24; 192 |
| `fill_cost_s`; other changes | | 0.1 | 0.8; `population` 10 | 0.1 | 0.02; `warm_up` 10 | None |
| Goodput, % | 99; fast 98.5; heavy 95 | **98.94** | **98.64** | **97.26** | 99.21 | **85.9** |
| Copies restored, s | 30 | 3 | 5 | 4 | 3 | 12 |
| Retired after the standing order's time, s | 10 | 2.7 | 3.7 | 5.0 | 2.7 | 4.7 |
| The others' fall at the loss, points; for how long, s | 3; 30 | 1.4; 5 | 2.9; 10 | **3.3**; 20 | 0.4; 0 | **33; 160** |
| Leavers that handed over; the last, s | All | 111 of 111; 3.5 | 642 of 642; 5.7 | 111 of 111; 5.2 | 8 of 8; 1.9 | **1 of 6**; 17.5 |
| The others' fall at the wave, points | 3 | 0 | 0.8 | **16** | 0 | **17** |
| `best`, p50 and p99, ms | 20, 300; far 120, 360 | 9, 112 | 9, 255 | **124, 419** | 8, 51 | 7, 26 |
| `top`, p50 and p99, ms | The same | 9, 133 | 9, 246 | **125, 770** | 9, 27 | 7, 24 |
| Both answered, % | 99.9 | 100 | 100 | 100 | 100 | 100 |
| Oldest count; last done to finished, s | 5; 10 | 2.4; 0.2 | 3.8; 1.7 | 3.4; 1.4 | 3.1; 0.2 | 4.8; 0.2 |

`falcon` keeps 742,000 evaluations a minute before the loss, against a target of 700,000. Between the loss and the retirement its goodput is 99.8%. The 5 s in which the leavers hand over cost half a point of the whole run.
`falcon-far` ran before a fix that reduces repeats after the loss and the wave, and was not run in full on the released code. In a wave alone at that size, the fix took the others' fall from 10.1 points to **4.6** (`54b449c2`).
[The journal](falcon.md#at-full-size) has what is known of each miss.

**At a tenth of the size,** these are the ranges over seeds 0 to 4 on `20a45f09`, by `evoring simulate NAME --peers N --lighter 25 --seeds 5 --measures`. `-heavy` is at full size and weight. `-narrow` ran only seeds 0 and 1, and `-fast` did not run.

| Measure | Target | `falcon`, 31 peers | `-narrow`, 200 | `-far`, 31 | `-heavy` |
|---|---|---|---|---|---|
| Goodput, %; seeds that miss | 99; heavy 95 | 98.6 to 99.5; **2** | 98.5 to 98.6; **2** | 98.3 to 99.3; **3** | 88.4 to 94.5; **5** |
| Copies restored, s | 30 | 3 | 3 | 4; **not seen on one seed** | 9 to 12 |
| Retired after the standing order's time, s | 10 | 2.6 | 2.3 | 3.4 to 4.5 | 3.7 to 5.7 |
| The others' fall at the loss, points | 3 | 0.4 to 1.3 | 1.4 to 1.6 | 0.6 to 1.5 | 1.8 to **7.4** |
| How long that lasts, s | 30 | 0 to 5 | 5 to 10 | 0 to 5 | 5 to **40** |
| Seeds on which every leaver handed over; the last, s | All | 5; 1.7 | 2; 2.1 to 2.4 | 5; 2.0 to 2.4 | **4**; 26 to 52 |
| The others' fall at the wave, points | 3 | 0 | 0 to 0.1 | 0 | 0 to 2.4 |
| `best`, p50, ms | 20; far 120 | 8 to 9 | 9 | 98 to **127** | 7 to 8 |
| `best`, p99, ms | 300; far 360 | 46 to 52 | 110 to 123 | 190 to 293 | 16 to 49 |
| `top`, p99, ms | The same | 26 to 54 | 57 to 102 | 190 to **511** | 16 to 43 |
| Oldest count, s | 5 | 3.1 to 4.0 | 2.4 to 2.5 | 3.1 to 3.6 | 3.8 to 4.6 |

On seed 3 of `-heavy`, one peer stays in one of the two zones, and [its link cannot take a copy of everything](heavy-waves.md#what-stands-in-the-way), so no leaver hands over. Every other run passed all checks. The journal says [where the goodput goes](falcon.md#where-the-goodput-goes).

**Traffic as the ring grows** stays within 1.5 times that at 600 peers, which is the target. This is `falcon-narrow --peers N` on `f7bc9132`, with only its churn, one island of 3, `fill_cost_s` 0.8, `warm_up` 7 and `duration_s` 10.5.

| One-core peers | 600 | 2,000 | 4,000 |
|---|---|---|---|
| Sent a peer, KB/s | 18.1 | 19.3 | 16.9 |
| Messages a peer a second | 28.3 | 27.6 | 23.7 |

The run of 4,000 was ended after that measurement, so its promises were not checked. Over 20 s with four islands, 2,000 peers sent 1.22 times the bytes of 600, and 1.03 times the messages.

**Half of 2,000 peers drain**, with a fourteenth of a core each and fixed CPU costs charged: `evoring simulate half-drains --measures`, on `34c9786c`.
All had left within 9.4 s, against a target of 60. No count was over 2.7 s old, and every read at a peer that was serving was answered, `best` with a p99 of 413 ms.

## Large weights

These are single runs or short series on a busy machine, from before `34c9786c`. The journal has the methods, for [transfers](bundle-transfer.md) and for [rings](bundles-in-the-protocols.md).

| Measure | Target | Reached |
|---|---|---|
| One encrypted transfer: share of 1 Gbit/s; on loopback | 90%; 500 MB/s | 94%; **438 MB/s** |
| Bytes written for each byte that is kept | 1.2 | 1.0 |
| Memory of a peer beside its evaluators | 250 MB | About 90 MB |
| Weights of 4 MiB on 100 Mbit/s: share of what the link allows; `best`, p99 | 80%; 50 ms | 82%; **73 to 198 ms** |
| Weights of 16 MiB: goodput | 97% | **66%** |

## The pitch kernel

At equal steps, a whole evaluation is [eight times as fast](pitch-kernel.md) as in 0.3.0 with AVX2, in the median of 24 new shapes (`4deb2801`), and nine times with AVX-512. That is about 60% of a core's peak.

## Clients

On a ring that a free function saturates, submits from one client can be **a third as fast** as in 0.3.0. `evoring history` writes about 170,000 rows a second from a running ring, against 100,000 ([every run](release-against-ray.md#through-the-other-interfaces)).
