# Earlier figures

This was [docs/performance.md](../docs/performance.md) before [the search for the waste](where-the-waste-goes.md). It has the only run on 512 cores.
Since then the breaches below have been traced: [aged disks](aged-disks.md), [many readers](many-readers.md), and a fault of the checker's with 2 MB weights.
Launches on the virtual machines probably compiled evoring's source each time, as Python was forbidden to write bytecode there. That adds about 0.4 s to each.

On 512 real cores under churn, the ring keeps 96.8% of the cores' time as one-core peers and 98.1% as peers of 8, at 0.8 s an evaluation.
**It misses every target for waste, and its one-core peers waste no less than in 0.2.0.** Reads of the best take a quarter of the time that they did.
**Two runs breached the checker**: one on aged disks, and one under 10,000 reads a second. Misses are bold.

A cost is *burnt* if an evaluation spends CPU on the core that it shares with its peer, and *slept* if it waits. *Waste* is the goodput of a bare loop
of the same evaluations on the same cores, less the ring's, in points. Figures are of commit `1ab6089` unless another is named.
[Guarantees](../src/evoring/proving/check/README.md#the-measures) defines each measure, and [Drills](../src/evoring/proving/drill/README.md#the-standard-scenarios) each scenario.

## On real machines

Burnt and pinned, on 64 virtual machines of 8 AMD EPYC cores, with an MTU of 1,500. Their traffic goes through tunnels that use the same cores.
There is one run of each, with 100 requests a second over TLS. The windows are 120 s and not the standard 300, and still hold both bursts of
crashes. So 5.6% of the one-core peers crash a minute, and 8.6% of the wide ones.

```sh
python -m studies.speed.series kestrel+busy:120 kestrel-fast+busy:120 kestrel-wide+busy:120 kestrel-fast-wide+busy:120 \
    kestrel-wide+busy+reads:20 kestrel+busy+partition:36 kestrel-aged+busy:60 \
    --hosts ... --index I --cores 512 --start-at T --key-file K --dir D --logs L      # on every machine
python -m studies.speed.report collected/
```

The figures in brackets are [those of 0.2.0](six-hundred.md), on 600 cores of other machines, for 300 s, with a large MTU and 4% crashing a minute.

| Measure | Target | `kestrel` | `kestrel-fast` | `kestrel-wide` | `kestrel-fast-wide` |
|---|---|---|---|---|---|
| Goodput, % | 99; fast 97 | **96.81** (97.02) | **93.62** (93.65) | **98.10** | **95.83** |
| The bare loop, % | | 99.31 | 99.14 | 99.36 | 99.10 |
| Waste, points | 0.6; 1.8; 0.3; 1 | **2.50** | **5.52** | **1.26** | **3.28** |
| Kept evaluations a minute | 34,133 at this size | 35,974 | 556,440 | 35,906 | 560,919 |
| The ring's CPU an evaluation, ms | fast 0.8; wide 0.4 | 12.8 (11.4) | **1.98** (1.96) | 4.2 | **1.01** |
| Messages a peer a second | `kestrel` 10 | **19** (28) | 56 | 71 | 288 |
| Sent a peer, KB/s | 80; fast 500, for each core | 64 (64) | 349 (372) | 192 | 1,042 |
| Evaluated twice, % | 0.1 | 0.054 | 0.016 | 0.071 | 0.029 |
| Dropped | 0 | 0 | 0 | 0 | 0 |
| Finished work lost: own disk; from a copy, worst, s | 0; 3 | 0; 1.6 | 0; 1.4 | 0; 0.6 | 0; 0.8 |
| Launch to evaluation: own disk; from a copy, p95, s | 2; 5 | 1.0; 1.8 | 1.2; 1.8 | 1.2; 1.4 | 1.3; 1.4 |
| Back to 3 archive copies, p99, s | 10 | 2.9 | 2.6 | 2.2 | 2.3 |
| Segments whose copies were never confirmed | 0 | **1** | **1** | 0 | 0 |
| Token replaced, worst, s | 10 | 3.4 | not lost | not lost | 4.5 |
| Last done to finished everywhere, s | 10 | 3.0 | 1.4 | 0.6 | 2.0 |
| `best`, median, ms | 10 | **21** (84) | **22** | **15** | **17** |
| `best`, p99, ms | 50 | **72** (166) | **105** (177) | 39 | **59** |
| `top`, p99, ms | 100 | 75 (925) | 89 (935) | 40 | 55 |
| `get`, p99, ms | 300 | 37 (49) | 46 (59) | 33 | 52 |
| The slowest read, ms | | 518 | 915 | 387 | 990 |
| `best` and `get` answered, the lower, % | 99.9 | 100 | 100 | 100 | 99.94 |
| Memory (PSS) of a peer and its evaluators, worst, MB | 120 for each core | 109 (95) | 116 (103) | 273 | 299 |
| Disk of a peer, worst, MB | 1,000 | 198 | 204 | 218 | 246 |

None of the four breached P1 to P8, and none has a partition. In `kestrel-fast-wide` the check of `progress` failed on 329 reads of the audit,
all of which ended after the drill had shut down the other machines. The audit now has more time.

### What limits them

| Share of all cores, % | `kestrel` | `kestrel-fast` | `kestrel-wide` | `kestrel-fast-wide` |
|---|---|---|---|---|
| The peers' event loops | 1.16 | 2.33 | 0.34 | 0.90 |
| Their other threads | 0.27 | 0.50 | 0.06 | 0.20 |
| The tunnel, and interrupts | 0.58 | 1.21 | 0.33 | 0.73 |
| The drill and its clients | 0.22 | 0.23 | 0.15 | 0.15 |
| Kernel threads and the machine's agent; the bare loop bears most of this too | 0.86 | 1.28 | 0.76 | 1.07 |
| Stolen by the host; from the bare loop it took 0.13 to 0.22 | 0.38 | 0.70 | 0.33 | 0.66 |

- **Waste.** A one-core peer's loop alone takes twice the target at 0.8 s. The tunnel and the drill's clients count as waste too, and by themselves
  exceed the target at 0.8 s. Lost and repeated results cost under 0.1 point. At 50 ms the evaluator's process adds about 0.4 ms to each evaluation.
- **Crashes.** On one machine, a 50 ms evaluation costs the ring 1.2 to 1.4 ms without faults, and 1.8 to 2.2 with them. Launches and new copies
  cost as much as they did, and hide what the hot path has gained.
- **`best`.** `get`, which needs no quorum, has a median of 18 ms on the same peers. The clients and the peers both wait for cores that are evaluating.
  On one machine, with a core for the clients, the median is 3 ms.

### Harder cases

| Case, on the same 64 machines | Target | Reached | Checker |
|---|---|---|---|
| A quarter of 512 peers cut off for 24 s, under churn | `top`, p99: 300 ms | 280 ms (0.2.0: 1,840); `best` 547 ms. Both always answered on the larger side. | No breach; P7 exercised |
| 10,000 reads a second at 64 wide peers, for 20 s | The latencies above, and 1 point | **74% answered, p99 10 s, waste 9.8 points**, of which the clients took 2.8 | **`progress` and `rules` breached**; no wrong answer |
| `kestrel-aged`, 512 peers, for 60 s | Slowest read: 1 s | **Timed out at 10 s**, as in 0.2.0; 49 of 5,755 took over 0.5 s. **Waste 6.9 points, 282 KB/s, and a peer of 862 MB.** | **P8 breached**: 690 ranks called exact where 1,000 fit. Also **`rules` and `progress`**. |

Under Zipf the busiest of 64 peers is sent 2,100 reads a second, and has one event loop for them. In `kestrel-aged`, 35 peers had grown past 200 MB, and the 12
with slow reads were busy restoring copies. Why is not known.

## On one machine

A virtual machine of 32 AMD EPYC cores, with one run of each.

| Case | Command, after `studies/speed/here.sh` or `python -m` | Result |
|---|---|---|
| The pitch problem, burnt, no faults (`d7d71f7`) | `studies.speed.pitch --peers 8`, and `--peers 2 --evaluators 8` | Goodput 97.7% and 98.9%, at 0.7 s an evaluation. The checker does not know this problem. |
| Weights of 2 MB, burnt, 7 peers, no faults | `kestrel+calm+heavy:20 0 7 1 1` | **Waste 5.8 points**, 40 ms an evaluation, 1.8 MB/s, 373 MB of memory and 1.1 GB of disk. No breach. While the first copies were still being sent (`d7d71f7`), waste was 62 points and **`top` called too few ranks exact**. |
| 40% of packets lost for 40 s, burnt, 50 ms, only 5 peers, on a busy machine | `LOSS=40`, `kestrel-fast+calm:50 26 5 1 1` | 95% of the cores evaluate, against a target of 90%. Reads took seconds, and 1 of 29 timed out. No breach. [Overload](#overload) has an earlier run of 32 peers, which missed. |
| 2,000 evaluators as 250 peers, slept, small weights, 21 crashes in 30 s (`d7d71f7`) | `studies.speed.scenarios kestrel-wide+light:30 2000`, then `evoring drill` | Goodput 99.2%; `best` has a median of 8 ms and a p99 of 155. No breach. |
| 20,032 cores as 313 peers of 64, simulated, 2 s an evaluation, 37 crashes in 20 s | `evoring simulate studies/speed/twenty-thousand.toml --measures` | Goodput 98.8%, 0.01% repeats, 81 messages a peer a second. No breach. It takes 10 minutes. |

**Not run:** 2,000 real cores, as wide peers or as 2,000 peers. No more than 512 could be had.

## Against earlier releases, and Ray

Burnt, on 15 pinned cores of that machine, while another such run had its other half. Three alternating rounds, each with its own crashes: 4 or 5 in 40 s,
which is over ten times the standard rate. Runs without faults last 25 s. Waste is net of what the host stole. No run of a ring breached a promise.

```sh
pip install '.[ray]'
taskset -c 0-15 python -m studies.speed.versus kestrel-fast evoring ray OLD/bin/evoring --duration-s 40 --ray-options='--checkpoint-s 0.25'
taskset -c 0-15 python -m studies.speed.versus kestrel evoring ray --duration-s 25 --no-faults --ray-options='--checkpoint-s 2'
```

| 50 ms, under churn | `1ab6089` | `ec17ae2` | 0.2.0 | 0.1.0 |
|---|---|---|---|---|
| Waste, points | 4.20, 3.78, 3.51 | 4.44, 3.85, 3.89 | 3.97, 4.66\*, 3.47 | 3.96\* |
| Goodput, % | 95.29, 96.06, 96.33 | 95.36, 96.02, 95.96 | 95.83, 95.04\*, 96.31 | 95.84\* |
| The ring's CPU an evaluation, ms | 2.17, 2.04, 1.82 | 2.25, 2.04, 1.98 | 2.06, 2.59\*, 1.76 | 2.17\* |

**These runs show no gain under churn.** The differences are within the spread between rounds.

| Waste, points | The ring | Ray 2.61 | Aim |
|---|---|---|---|
| 0.8 s, no faults | 0.86, 0.78, 0.73 | 0.88, 0.80, 0.79 | Match it: met |
| 50 ms, no faults | **2.57, 2.14, 2.44** | 1.21, 0.96, 0.97 | Match it |
| 0.8 s, under churn | **2.67, 2.65, 2.48** | 1.76, 0.52\*, 1.52 | Half of it |
| 50 ms, under churn | **4.20, 3.78, 3.51** | 1.44, 0.76\*, 1.59 | Half of it |

\* Run later, on another such machine. Its host stole 6% during Ray's two runs, so those are the least sure.

This Ray has shared storage for checkpoints and a central register of ids. Both cost it almost nothing and never fail, and it keeps no copies, no archive
and no clients. The ring pays for those on the same cores. [The journal](against-ray.md) has the method.

## Growing and shrinking

One run of `kestrel-elastic` on commit `e05c973`, burnt and pinned on 75 machines of 8 cores with an MTU of 1500. The ring grows
from 100 peers to 600 and shrinks to 105 under the standard churn and clients; the other 5 were down at each drain. 3 s into the first
join, 8 machines are cut off for 20 s. 2 s into the second drain, 4 machines lose their power for 15 s.
`python -m studies.resize collected/ outside.toml` gives the figures, from that commit's source.

| Measure | Target | Reached |
|---|---|---|
| One newcomer at 600: launch to first evaluation; to member, worst, s | 3; 15 | 1.7; 1.7, and it votes after 7.2 |
| The same among 290 that join at once, s | 3; 15 | median 1.7, worst **5.6**; 5.0 |
| 290 join at once, until all vote, s | 120 | 13.2 |
| 287 drain at once, until all have exited, s | 120 | 13.0 |
| The others' goodput falls meanwhile by, points | 3 | join **6.2**; drain **9.8**, from 96.6 and 96.8% |
| Archive copies moved by one join, in shares of one peer, computed from the agreed configs | 3 | 0.6 |
| Reads refused outside the partition | 0.1% | none; 43 of all 22,719 timed out during it |
| Lost, of 5,042 acknowledged entries and 99 restarts | 0 | 0 |

With the partition, 194 joined in 26.8 s. With the power cut, 203 were drained, and those that kept their power had exited in 14.5 s, while the
others' goodput fell by 15.5 points. Some of the drill's clients ran on the machines that were cut off. Over the whole run 0.55% of the evaluations were
repeats, and the largest peer took 157 MB.

**The checker found P7 breached.** Four newcomers were cut off within a second of joining, and evaluated nothing for 13 to 16 s. They waited for
other peers to check their first results, which today's peers do not. There was no other breach.

`kestrel-replaced` replaced 99 of 100 peers, a tenth every 16 s, through a partition and a power cut; one was down at each drain. It ran once, slept, on 16
machines of 4 cores. The checker found no breach, and none of 3,456 acknowledged entries was lost.

Simulated on commit `1e65261`, once each, with a core for each peer and evaluations of 0.8 s: `python -m studies.resize studies/waves-600.toml`, and
`studies/waves.toml`. The simulator charges for messages, bytes and commits, but not for computing, so real peers lose more.

| | 300 join 300, small islands | 10 join 10, islands of 20 MB |
|---|---|---|
| A newcomer's launch to its first evaluation, worst, with the test of its evaluator | 2.3 s | 1.8 s |
| Until all vote; until all have been drained again | 7.1 s; 3.7 s | 5.9 s; 3.3 s |
| The others' goodput during the join; the drain | 97.8%; 99.7% | **94.3%**; 99.4% |
| Reads refused | 0 of 845 | 0 of 734 |

The small ring loses most by moving the leaderboard, of which each peer holds far more. The drained peers' islands were not full.

## Overload

The scenarios of `studies/overload`, drilled across virtual machines on commit `d67294b`. `python -m studies.overload collected/` prints each
one's course. The loss is of real packets, on each machine's link. [Earlier runs](overload.md#on-real-processes) differ.

| Case | Peers; cores; cost | Meanwhile | Back to normal after | Checker |
|---|---|---|---|---|
| 119 return at once, 91 with empty disks | 480; 32; slept | Each evaluates within 10 s of its launch. One says `lost`, as all its copies were wiped. | Under 20 s | No breach |
| A one-way cut of 8 s under 1,000 reads a second | 140; 14; slept | 73% of reads answered in the worst 10 s | Under 10 s | No breach |
| 40% of packets lost for 40 s | 32; 32; burnt, 50 ms | **88%** of the cores evaluate, against 92% before and a target of 90%. At least 89% of reads answered; no peer accused. | Under 20 s | No breach |
| 480 empty peers launched at once, one run on `b69b13e` | 480; 14; slept | The run starts at 50 s. Nobody is accused or says `lost`. Reads began 17 s later, and all were answered. | The first results have their copies 9 s after the start | No breach |

Under that loss TCP all but stops, so the copies of a peer's islands fall behind until it ends. Its own disk does not.

## Over weeks, and beyond 600

[The journal](soak-and-scale.md) has the commands and whole tables. These figures are from commit `c97c68d` or near it.

| Question | Answer |
|---|---|
| Does anything grow? Slept, 4 peers | From 0.8 to 2.7 million evaluations, RSS stays at 112 MB, disk at 56 MB and a restart at 0.4 s. |
| Ten times the job? Slept, 4 peers | CPU an evaluation grows 1.3 times with the population or the weights, 1.8 with the client rate and 3.3 with the archive. Memory grows at most 1.7 times. |
| 2,000 peers? Simulated, small weights | A peer sends 1.12 times the bytes and 1.02 times the messages of one among 600. With 10% crashing a minute no promise was breached, but launch to evaluation had a p95 of 2.3 s. |

The trade-offs between [two ways to grant claims](claims.md), [a new copy at once or later](third-copy.md) and
[the delta interval](delta-interval.md) were each built both ways and measured.
