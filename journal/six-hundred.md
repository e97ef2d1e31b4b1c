# Runs at full size

Each set ran on 75 fresh virtual machines of 8 cores, burnt and pinned, with a large MTU, for 300 s. The third, of 0.2.0, is given in full
below. `kestrel-aged` had 96 peers in the first two.

| | First | Second (`820e3ed`) | Third |
|---|---|---|---|
| `kestrel`: goodput, % | 97.66 | 96.95 | 97.02 |
| `kestrel`: sent, KB/s | 54 | 64 | 64 |
| `kestrel-fast`: goodput, % | 95.43 | 93.55 | 93.65 |
| `kestrel-fast`: CPU an evaluation, ms | 1.34 | 1.97 | 1.96 |
| `kestrel-fast`: worst memory, MB | 148 | 136 | 103 |
| `kestrel-aged`: sent, KB/s | 143 | 174 | 146 |
| `kestrel-aged`: worst memory and disk, MB | 133, 934 | 111, 448 | 119, 503 |

## What we made of them

- **The drop after the first set looks like the machines.** Side by side on three 7-peer machines, the second set's code took 0.89 to 1.03 ms
  an evaluation and the first's 1.00 to 1.10. Within the third run, machines ranged from 1.35 to 2.43 ms, and those with the dearest ring
  tended to lose the most to other work too. We have no run of the first code on the later machines at 600, so a cost of scale that came in
  with later code is not ruled out. Traffic did rise with the code, which replaces a dead holder sooner.
- **We blamed memory on open TLS connections, wrongly.** It was mostly closed ones, waiting in a cycle for the collector
  ([disk and memory](disk-and-memory.md)).
- **`kestrel-aged` missed its traffic only in a small ring**, where the fixed bursts made 4.6% of the peers crash a minute. Repair is still
  121 of its 146 KB/s.
- **No tuning of the scheduler closed the gap in goodput** ([the beat](the-beat.md)). Timed warm in the simulator, a peer's protocol code at
  600 peers takes 1.3 ms a second, against 13 on a real core that it shares with an evaluator. What is left to try is fewer messages: polls for
  the best are 11 of the 26 that a peer receives each second.

## 0.2.0 at 600 peers

One run of each, on commit `fa0d9bb` (`kestrel-aged`: `b708840`), with 120 crashes and no breach.

| Measure | Target | `kestrel` | `kestrel-fast` | `kestrel-aged` |
|---|---|---|---|---|
| Goodput, % | 99; fast 97 | **97.02** | **93.65** | **96.66** |
| Kept evaluations a minute | 40,000 | 42,230 | 651,945 | 42,071 |
| The ring's CPU an evaluation, ms | fast 1.5 | 11.4 | **1.96** | 13.2 |
| Evaluated twice, % | 0.1 | 0.015 | 0.005 | 0.024 |
| The same, in the minute when 30 rejoin | 1 | 0.00 | 0.01 | 0.01 |
| Dropped | 0 | 0 | 0 | 0 |
| Sent a peer, KB/s | 80; 500; 160 | 64 | 372 | 146 |
| Finished work lost, own disk, worst, s | 0 | 0 | 0 | 0 |
| Finished work lost, from a copy, worst, s | 3 | 2.4 | 2.0 | 2.4 |
| Launch to evaluation, own disk, p95, s | 2 | 1.49 | 1.56 | 1.53 |
| Launch to evaluation, from a copy, p95, s | 5 | 2.16 | 2.12 | 2.92 |
| Back to 3 archive copies, p99, s | 10 | 3.4 | 2.8 | 4.6 |
| Token replaced, worst, s | 10 | 2.2 | 2.0 | 2.1 |
| Last done to finished everywhere, s | 10 | 0.2 | 0.3 | 0.4 |
| `best`, p99 (worst), ms | 300 | 166 (566) | 177 (803) | 172 (9,225) |
| `get`, p99 (worst), ms | 300 | 49 (571) | 59 (869) | 74 (timed out at 10 s) |
| `best` and `get` answered, the lower, % | 99.9 | 100.00 | 100.00 | 99.97 |
| `top`, p99, ms | | 925 | 935 | 921 |
| `submit`, p99, ms | | 1,766 | 327 | 1,806 |
| Memory (PSS) of a peer and its evaluator, worst, MB | 120 | 95 | 103 | 119 |
| Disk of a peer, worst, MB | 1,000 | 192 | 195 | 503 |

## 0.2.0 against 0.1.0

Burnt, 16 pinned peers on a 32-core AMD EPYC virtual machine, 5 crashes in 40 s, three alternating runs:
`evoring drill kestrel-fast --peers 16 --cost burnt --pin --warm-up-s 15 --duration-s 40 --requests-per-second 3`.
So short a run has over ten times the usual rate of crashes, which is why the traffic is so high.

| | `v0.1.0` | `917370c` |
|---|---|---|
| Goodput, % | 95.52, 95.69, 95.79 | 96.13, 96.07, 96.56 |
| The ring's CPU an evaluation, ms | 2.31, 2.25, 2.17 | 2.01, 2.04, 1.77 |
| Sent a peer, KB/s | 1,031, 1,047, 1,055 | 894, 889, 904 |
| Memory, MB | 101, 98, 99 | 86, 87, 88 |
| The slowest of 48 reads of `best`, ms | 102, 101, 69 | 120, 173, 164 |
| The slowest of 43 reads with `get`, ms | 36, 10, 86 | 12, 798, 3 |
| Those not answered | 0, 1, 0 | 0, 3, 0 |

Reads of the best are slower, because they now share fewer polls. Three neighbours die together in each run, which leaves a sixteenth of
the keys with no live holder; that is the likely cause of the unanswered reads. The target of 1.5 ms at 16 peers is **missed** on this machine.

## A fourth set, at 512 cores

[Earlier figures](earlier-figures.md) has it. We asked for 600 cores and 2,000, and got 512.

- **Waste needs a bare loop, and the loop needs care.** One 8 s loop gave 97.4%, as much as the ring after it: the host steals most from cores
  that have just been idle. Only the loop's second half now counts, and the studies print what was stolen from each side.
- **The hot path got cheaper and the total did not.** Without faults, on one machine, a 50 ms evaluation went from 2.4 ms of the ring's CPU (32 peers)
  to 1.2 to 1.4 (15 peers, another host), and a wide peer's from 1.34 to 0.96. Under churn, side by side, it stayed at 2. We tuned without faults, and measured with them too late.
  What a crash costs is the next thing to profile: the launch, and the 36 to 43 KB/s of new copies.
- **We thought that we had the cause of the 10 s reads in `kestrel-aged`, and had only a part.** The drill froze a peer while it wrote a 500 MB copy for an
  old disk. With 48 peers on one machine, the slowest reads (1.2 s) were at just those peers and moments, and went once the peer stood still only for a
  comparison. At 512 peers they were back, at 12 peers that the drill had not touched. Those logged 671 restored segments in 50 s, and 35 peers had grown
  to 200 MB or more. A stalled disk alone does not hold up reads: simulated, none took over 0.15 s.
- **20,000 simulated cores.** With islands that fill at 0.5 ms an evaluation, 313 peers of 64 tripped the simulator's guard against storms at 2.9 s. The run that
  passed fills them at the full cost. As 2,500 peers of 8, it had not ended after 80 minutes and 20 GB.

## Simulated, after the fixes

Most fixes since `ec17ae2` were tried only on small rings, so these ran on large ones.

| `evoring simulate` | Commit | Result |
|---|---|---|
| `--random 2 --peers 600 --first-seed 41000000` | `4d32dd1`, `084b1d8` | Both pass on each, in 23 minutes of CPU apiece |
| `--random 4 --elastic --peers 200 --first-seed 41000200` | `d5347a8` | All pass |
| `--random 40 --elastic --peers 33-48 --first-seed 41004000` | `86eb0fc` | All pass |
| `--random 1 --elastic --peers 200 --first-seed 41000100` | `86eb0fc` | Passes |
| The same seed with `--peers 200-600`, which gives 505 | `4d32dd1`, and later | **No verdict.** It was ended three times, after up to 45 minutes. It showed [a slow checker](bugs/checker-takes-hours-on-a-large-ring.md) and [needless polls](bugs/refused-reads-each-poll-a-large-ring.md) |
| 200 peers spend a budget while 9% crash a minute | `4d32dd1` | Passes |

A model also read most of the protocols for work that grows with the square of the ring. It found these, and measured none:

- Each leaver tells every peer its last row, and each such message costs the receiver a pass over the whole table.
- Each submit polls the ring for an earlier result.
- After the finish, each peer that is asked for its status may poll for the last rows.
