# The figures before 0.4.0

This was [docs/performance.md](../docs/performance.md) until 0.4.0 was measured. It has the only real runs with aged disks, with 10,000 reads a second, and over two hours.

Under churn, at 0.8 s an evaluation, the ring keeps 97.1% of the cores' time as one-core peers and 98.2% as peers of 8.
**It misses every target for waste by a factor of about three**, and wastes more than Ray. No run here gave a wrong answer. Misses are bold.

A cost is *burnt* if an evaluation spends CPU on the core that it shares with its peer, and *slept* if it waits. *Waste* is the goodput of a bare loop
on the same cores, less the ring's, in points. See the [measures](../src/evoring/proving/check/README.md#the-measures) and the [scenarios](../src/evoring/proving/drill/README.md#the-standard-scenarios).

Unless a release or an earlier commit is named, the figures are of unreleased builds between the commits `ec17ae2` and `3d17761`. Those builds were squashed into the latter, so they cannot be checked out, and their names only tell them apart.
They lack [the fixes since, some of which cost speed](cost-of-the-fixes.md).

## On real machines

Build `d1593cc`, burnt and pinned on 19 virtual machines of 8 AMD EPYC cores, one run each. Traffic has an MTU of 1,500, and goes through tunnels that use the same cores.
Clients make 25 requests a second over TLS, this size's share. `kestrel` has all the standard faults, and the others only the 3% of crashes a minute.
[An earlier build ran on 512 cores](earlier-figures.md), and none on 2,000.

```sh
python -m studies.speed.series kestrel:300 kestrel-fast+steady:90 kestrel-wide+steady:120 kestrel-fast-wide+steady:60 \
    --hosts ... --index I --cores 152 --start-at T --key-file K --dir D --logs L      # on every machine
python -m studies.speed.report collected/
```

| Measure | Target | 0.8 s | 50 ms | 0.8 s, wide | 50 ms, wide |
|---|---|---|---|---|---|
| Peers; crashes | | 152; 30 | 152; 6 | 19; 2 | 19; 1 |
| Goodput, % | 99; fast 97 | **97.05** | **93.73** | **98.15** | **96.12** |
| Waste, points | 0.6; 1.8; 0.3; 1 | **2.16** | **5.12** | **1.01** | **2.91** |
| Kept evaluations a minute | 10,133 at this size | 10,679 | 168,265 | 10,608 | 168,963 |
| The ring's CPU an evaluation, ms | fast 0.8; wide 0.4 | 11.5 | **1.88** | 3.8 | **1.03** |
| Messages a peer a second | 10 at 0.8 s | **14** | 46 | 46 | 198 |
| Sent a peer, KB/s | 80; fast 500, for each core | 63 | 312 | 201 | 1,119 |
| Evaluated twice, % | 0.1 | 0.028 | 0.010 | 0.005 | 0.012 |
| Work lost from a copy, worst, s | 3 | 1.6 | 1.9 | 0.8 | |
| Launch to evaluation, p95: own disk; from a copy, s | 2; 5 | 1.6; 1.8 | 0.9; 1.4 | –; 1.1 | |
| Back to 3 archive copies, p99, s | 10 | 2.9 | 2.3 | 2.3 | 1.0 |
| Last done to finished everywhere, s | 10 | 0.9 | 1.7 | 1.8 | 1.7 |
| `best`, median, ms | 10 | **18** | **23** | **14** | **14** |
| `best`, p99, ms | 50 | 45 | **58** | 38 | 47 |
| `top`; `get`, p99, ms | 100; 300 | 42; 41 | 60; 43 | 38; 32 | 55; 35 |
| Memory (PSS), worst peer, MB | 120 for each core | **122** | 101 | 233 | 259 |
| Disk, worst peer, MB | 1,000 | 201 | 168 | 178 | 199 |

No promise was breached, no child was dropped, and every read was answered within 0.5 s. An intact disk lost no finished work. The one token that was lost was replaced in 2.1 s.

### What limits them

| Share of all cores, % | 0.8 s | 50 ms | 0.8 s, wide | 50 ms, wide |
|---|---|---|---|---|
| The peers' event loops | 1.02 | 2.17 | 0.30 | 0.87 |
| Their other threads | 0.24 | 0.49 | 0.06 | 0.24 |
| The tunnel, and interrupts | 0.58 | 1.14 | 0.35 | 0.68 |
| The drill and its clients | 0.21 | 0.21 | 0.14 | 0.13 |
| Stolen by the host, beyond what the bare loop lost | 0.20 | 0.59 | 0.08 | 0.46 |

- **Cold code.** Python that has not run for 10 ms is seven times slower here, and a peer runs in short bursts. At 50 ms the evaluator's process adds about 0.4 ms to each evaluation.
- **Not bytes or crashes.** Removing all syncs, or all weights from the copies, gains at most 0.2 point at 50 ms. The standard crashes cost about 0.15. [The journal](where-the-waste-goes.md) has each experiment.
- **The rig.** The tunnel and the drill count as waste, and alone exceed the targets at 0.8 s.
- **`best`** takes three round trips of 2 ms or more, and [a TLS handshake](many-readers.md) if the client has no connection open.

To waste least, run one peer a machine with an evaluator on each core, and keep the clocks in step.

### Harder cases

The same machines, build `09d39c7`, one run each. None breached a promise.

| Case | Target | Reached |
|---|---|---|
| Aged disks: `kestrel-aged+busy:120`, 5.6% crashing a minute | Slowest read 1 s; 160 KB/s | 0.54 s; **167 KB/s**; 117 MB; **waste 4.0** |
| A quarter cut off for 24 s: `kestrel+busy+brief+partition:36` | `top`, p99, 300 ms | **486 ms**; `best` 386 ms. Both always answered on the larger side, and `get` 90%. |
| 10,000 reads a second: `kestrel-wide+busy+reads:30`, 5 crashes | The latencies above, and 1 point | **82% answered, p99 10 s, waste 19 points**, of which the clients took 7 |

Zipf sends the busiest of those 19 peers 2,800 reads a second, which is more than its one event loop serves. [A slept ring of 64](many-readers.md) answered 98.9% of 9,400.

## Against earlier releases, and Ray

Burnt, on 15 pinned cores of a 32-core AMD EPYC virtual machine, while another such run had its other half. Three alternating rounds, each with its own crashes: 4 or 5 in 40 s,
which is over ten times the standard rate. Waste is net of what the host stole. No ring breached a promise.

```sh
pip install '.[ray]'
taskset -c 0-15 python -m studies.speed.versus kestrel-fast OLD/bin/evoring evoring ray --duration-s 40 --ray-options='--checkpoint-s 0.25'
```

| Waste, points | `d1593cc` | 0.2.0 | Ray | `828fe95` | 0.1.0 |
|---|---|---|---|---|---|
| 0.8 s | 2.26, 2.66, 2.16 | 2.62, 2.72, 2.15 | 1.41, 1.55, 1.51 | 2.39, 2.22, 2.64 | 2.79, 2.51, 2.81 |
| 50 ms | 3.65, 3.29, 3.12 | 3.88, 3.52, 3.36 | 1.53, 1.46, 1.41 | 3.54, 3.18, 3.97 | 4.23, 4.04, 4.33 |
| 0.8 s, no faults | 0.98, 0.83, 0.74 | | 1.03, 1.05, 0.76 | | |
| 50 ms, no faults | **2.56, 2.39, 2.15** | | 0.98, 1.03, 0.92 | | |

The last two columns are a series of their own, whose third round lost 1 to 5% to the host. Runs without faults last 15 s, and Ray saves every 2 s in them.
Under churn at 50 ms the ring wastes 0.2 point less than 0.2.0 in each round. At 0.8 s the gain is within the spread.
**The aim was half of Ray's waste, and the ring has 1.6 and 2.3 times as much.** Without faults it matches Ray only at 0.8 s.

This Ray has shared storage for checkpoints and a central register of ids, which never fail. It keeps no copies and no archive, and serves no clients. [The journal](against-ray.md) has the method.

## Cheap evaluations

Commit `70a6c388`, on three pinned peers with 6, 1 and 1 evaluators, without faults. These are medians of three runs in turn with 0.3.0; [the journal](batches-against-0.3.0.md) has each run.

| Case | Target | 0.3.0 | Reached |
|---|---|---|---|
| No cost: evaluations a second | 120,000 | 5,600 | **18,300** |
| 1 ms, burnt: goodput | 93% | 39% | **79%** |
| One peer with 192 evaluators, 5 ms, slept: the share that is busy | 90% | 6% | **25%** |

At 50 ms the ring uses as much CPU as 0.3.0, and at 0.8 s **15% more**.

## Other loads

Build `828fe95`, burnt on that machine, three runs each.

| Case | Command | Result |
|---|---|---|
| The pitch problem, no faults, not checked | `python -m studies.speed.pitch --peers 8`; `--peers 2 --evaluators 4` | Goodput 96.6 to 97.8%; 98.2 to 98.4% |
| Weights of 2 MB, 7 peers, no faults | `studies/speed/here.sh kestrel+calm+heavy:20 0 7 1 1` | **Waste 4.7 to 7.7 points**, 33 to 46 ms an evaluation, 371 MB of memory and 1.3 GB of disk. Two runs tripped [a check that was wrong](where-the-waste-goes.md#a-false-alarm). |
| 40% of packets lost for 40 s, 15 peers | `LOSS=40 studies/speed/here.sh kestrel-fast+calm:50 8 15 1 1` | 94.8 to 95.6% of the cores evaluate; the target is 90. **0.4% are repeats** (since reduced, to 0.25% simulated), and 2 to 3% of reads time out. On separate machines [it is 90.7%](many-readers.md#lost-packets). |
| 20,032 cores as 313 peers, simulated once on `210881c`, 37 crashes in 20 s | `evoring simulate studies/speed/twenty-thousand.toml --measures` | Goodput 98.8%, and no breach |

## Growing and shrinking

[On 600 cores](earlier-figures.md#growing-and-shrinking) of an earlier commit, 290 peers joined in 13 s and 287 drained in 13 s. Meanwhile the others' goodput fell by **6 and 10 points**, against a target of 3.
[A fleet of 40](long-run.md#the-fleet) had every machine replaced twice. Each left within 4.5 s of its notice, and a newcomer had a result after 1.9 s.
In the simulator, [half of 2,000 peers](mass-drain.md#after-the-fixes) with a fourteenth of a core each drained in 12.6 s, and no count was over 2.7 s old.
With [15 s of notice](platforms.md#half-of-the-machines-with-15-s-of-notice), half of 24 slept peers on 4 cores left within 7.6 s in two runs (`studies/notice.toml`). In a third, on an overloaded machine, **6 of the 12 ran out of time**.
[Overloaded rings](earlier-figures.md#overload) were back to normal within 20 s.

## Losing a zone

In `falcon`, a third of the machines vanish at once with their disks, and 80 s later half of the rest get 15 s of notice. These figures are **simulated**, from one run each of `evoring simulate NAME --lighter 25` with seed 0. `falcon-far` has 60 ms between zones, and the others 2 ms.
Weights and bandwidth are a 25th of the scenario's, and a peer's work costs no CPU, so the goodput leaves that waste out. Reads are timed over all 140 s. The build preceded a fix that retires far peers sooner. Every promise was kept.

| Measure | Target | `falcon` | `falcon-narrow` | `falcon-far` |
|---|---|---|---|---|
| Peers; evaluators | | 313; 10,000 | 2,000; 2,000 | 313; 1,316 |
| Population of an island | 200 | 200 | 10 | 20 |
| Goodput, % | 99 | 99.06 | **98.44** | **98.28** |
| Copies restored, s | 30 | 3 | 4 | 5 |
| Retired after the standing order's time, s | 10 | 2.8 | 5.2 | 9.1 |
| The others' fall in goodput at the loss; at the wave, points | 3 | 1.2; 0 | 2.3; **8.3** | 0.8; 1.0 |
| Leavers that handed over | All | 111 of 111 | 642 of 642 | 111 of 111 |
| `best`, p50 and p99, ms | 20, 300; far 120, 360 | 9, 127 | 8, **350** | **125**, **748** |
| `top`, p50 and p99, ms | The same | 9, 166 | 8, 296 | **125**, **1,233** |

**Real peers on an overloaded machine miss more targets**, and there a wave of notice once [took the majority with it](bugs/wave-on-starved-cores.md). [The journal](falcon.md#falcon) has those runs, and what is known of each miss.

## Over weeks

[Two hours on 16 machines](long-run.md), with churn and upgrades, ended with the true top 1,000 of 13.6 million burnt evaluations. A typical peer stayed near 100 MB of memory and
200 MB of disk. On an earlier commit, [slept peers](soak-and-scale.md) stayed level through 2.7 million.

Memory rises while the table of known ids fills, which takes up to 14 MB. Above about 10,000 evaluations a second in a small ring, [ids wait in memory](packed-claims.md) for the disk, up to 48 MB of them, and grants take up to 40 MB. In [76 minutes of churn](memory-over-weeks.md) with 893,000 slept evaluations, what a peer had in use was flat at 63 MB from minute 40.
Its RSS follows the largest burst so far: 107 to 117 MB in that time, and 128 at most. No real process has been measured for days.
