# Where the waste goes

## The problem

Every target for waste was missed by a factor of three or four, and under churn the ring was no better than 0.2.0. We had three suspects: weights that
pass through SQLite's log on four disks, launches and new copies, and claims. Each had a redesign ready. So we first measured what the best redesign could gain.

## Taking parts out

`studies/speed/without` removes one part from every peer, promises and all. 48 one-core peers on six virtual machines, burnt, 50 ms, no faults, one run of 25 s each,
as `kestrel-fast+calm+brief:25~PART` of `studies.speed.series`. Figures are shares of all cores, in percent.

| Without | Evaluators | Loop | Disk's thread | Tunnel and interrupts | Waste, net of what the host stole |
|---|---|---|---|---|---|
| Nothing; two runs | 95.31, 95.35 | 2.02, 1.99 | 0.54, 0.55 | 0.84, 0.82 | 4.22, 4.08 |
| Any sync | 95.29 | 2.10 | 0.44 | 0.82 | 4.04 |
| Weights on the disks | 95.28 | 2.15 | 0.39 | 0.84 | 4.15 |
| Weights in deltas: 23 KB/s sent, not 290 | 95.49 | 2.11 | 0.45 | 0.63 | 4.00 |
| Claims: 13 messages a second, not 40 | 95.93 | 1.60 | 0.58 | 0.72 | 14.26, with the repeats |

A third run with nothing removed, while `perf` watched one machine, wasted 4.94. At 0.8 s the ring wasted 2.06 points, and 1.51 without syncs; but the machine's own agent
was a quarter cheaper in that run too, so the host had changed. Only the disk's thread, at 0.30 and 0.20, is a clear difference.

**The bytes hardly matter.** An append-only file for weights, frames without copies and erasure-coded copies could gain 0.2 point together, so none was built.
The evaluators' share includes 0.85 points of their own overhead. What is left is Python that runs for a few hundred microseconds at a time.

## Cold code

`python -m studies.speed.cold` times a few dozen calls after a pause, on a busy 32-core virtual machine:

| After burning for, ms | 0 | 1 | 3 | 10 | 100 |
|---|---|---|---|---|---|
| The first pass, µs | 26 | 70 | 109 | 187 | 289 |
| A second pass at once | 24 | 30 | 29 | 35 | 60 |

So a peer pays for how much different code it runs, and for how often it wakes to run it. We take that to be the caches, but these machines have no counters to show it.
`studies/speed/sampler` samples stacks by the thread's own clock, and at last sees the bursts. At 0.8 s the dearest line, the one that takes in a datagram, has 6% of the loop.

Each of these ran beside its baseline under `studies.cost`, where two equal rings differ by up to 4%.

| Tried, at 50 ms | ms an evaluation, before and after | Verdict |
|---|---|---|
| 27 hot modules compiled with Cython | 1.27, 1.39 | Slower: compiled code is larger, and so colder. We did not go on to mypyc |
| Huge pages for the heap | 1.82, 1.76 burnt; 1.90, 1.92 slept | Nothing |
| One sync a second, by sending a delta before its commit | 1.63, 1.55; nothing at 0.8 s | An intact disk could then be behind a copy, and a restart would warn of a loss. Not worth 5% |
| Clocks that differ by up to 30 ms, as those of the virtual machines do | The loop: 0.68, 0.79; not side by side | Ticks that coincide are worth about a seventh of the loop. Keep the clocks in step |

## Two designs for claims, both deleted

A batch has 12 claims for 12 different owners, and taking in a datagram costs four times what sending it does.

**A second socket** ("Read the claims of a tick together, and ask for fewer answers"). A BPF program steered notices to a second socket on the same port, which was read
80 ms after the first arrived. On one machine, with clocks skewed by 30 ms, it saved 9% of the loop. On the virtual machines it saved nothing: the two runs in the first
row above are with and without it.

**A relay** ("Send a batch of claims through a relay, and delete the second socket"). Up to 128 neighbours sent their batches to one of them, in turn, and it sent each owner one datagram.

| | With the relay | Without |
|---|---|---|
| Messages a peer a second, 48 real peers | 28 | 40 |
| Waste on the virtual machines, three runs in turn | 4.16, 3.97, 4.05 | 4.20, 3.89, 4.11 |
| Repeats while 2% of packets are lost, simulated, of 36,000 | 24 | 7 and 17, in two builds |

Notices arrive in a burst, so all but the first were already warm. Both designs removed the cheap messages, and the profile had charged them with the wake-ups.

One change stayed. A claim to an owner that has crashed no longer counts as a lost packet. By our estimate that had made a fifth of the claims at 512 peers ask for an answer.
We also tried one answer for each refusal in place of two. Under a loss of 2%, that doubled the repeats, to 0.12%.

## A crash

CPU by process and second, around two kills among 15 slept peers:

| | CPU, s |
|---|---|
| The launch: imports and loading the islands; aiohttp, on a thread; the worker | 0.49; 0.3; 0.11 |
| A new far copy, at both ends | 0.35 |
| With an empty disk, the restore and three refills | 0.9 more |
| The evaluation in flight, on average | 0.4 |

That is about 2 s a crash, or **0.14 point at the standard 4% a minute**. It had seemed far more because the comparison on one machine crashes ten times as often.
On one core, evaluating before the imports would only reorder the work.

Three faults were cheap to mend. Every worker imported asyncio and SQLite for the name of one exception (0.06 s). `evoring peer` imported the whole peer before it started
its workers. And aiohttp loaded the system's certificates twice, for a client that no peer uses (0.04 s, 2 MB). Also, our machines forbid writing bytecode, so launches from a checkout
compiled the source, for about 0.4 s. `series` now compiles it first, as pip does.

Holders at the first, third and fourth place would spare the new far copy, which is 0.03 point. Every join would then move twice as many copies, so they stay where they are.

## What would reach the targets

Nothing that we found. At 50 ms the worker's 0.3 ms alone is 0.6 point, and it must put each result beyond a SIGKILL before it begins the next. At 0.8 s a commit and a delta every second
are about half of the loop, and they are what keeps a copy within 3 s. Ray saves every 2 s, claims 8 s ahead and keeps no copies. A longer tick would buy a tenth of a point with
parents twice as old, which a search would feel more. The way to less waste is a wide peer, which pays these costs once for all its cores.

## A false alarm

With 2 MB weights, two of three runs breached P8: "only 150 ranks exact, where 1,000 fit". Only 16 fit a segment. A real process knows a config a moment after it has decided it,
so the checker, looking at the very moment, found no segments and no limit. In the simulator both happen at once.
