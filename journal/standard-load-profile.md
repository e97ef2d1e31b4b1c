# A profile of the standard load

## The problem

On a quiet machine, burnt, three peers of five evaluators spend 1.04 ms on each evaluation of `kestrel-fast`, against a target of 0.7. A [free evaluation](cheap-evaluations.md) takes a fifth of that or less.
We suspected the 25 KB of weights. **They are about a tenth. Leaders are a quarter, and the drill's own log a sixth. The two changes that we kept gain 2 to 8%, so the targets are still missed.**

## How it was measured

`evoring drill` ran without faults, slept, with its data in memory. Up to ten rings ran side by side on 3 cores of a 32-core virtual AMD EPYC, whose load was 85 to 230.
We read each thread's `schedstat` over 45 to 180 s, from 45 to 85 s after the launch, and divided by the evaluations in the fitness log. The script is not in this repository.
Two equal rings differed by 0.2 to 5%, and runs at different times by 13%. So only figures of one run are compared. Goodput could not be measured on that machine.

## By thread

µs for each evaluation. A slept worker's figure includes about 130 µs for making the weights and sleeping, which a burnt run counts as work.

| Peers × evaluators; cost | Loop | Other threads | Workers |
|---|---|---|---|
| 3 × 5; 50 ms | 614 | 112 | 603 |
| 3 × 1; 50 ms | 1,422 | 262 | 680 |
| 15 × 1; 50 ms, after the changes | 1,066 | 207 | 623 |
| 3 × 1; 0.8 s | 6,948 | 1,254 | 968 |

We then took one thing at a time out of the ring of 3 × 5. Each cell has the whole load first.

| | Loop | Other threads | Workers |
|---|---|---|---|
| 10 leaders, not 1,000 | 539, **262** | 96, 53 | 561, 551 |
| Weights of 100 bytes | 622, 554 | 113, 78 | 613, 529, of which difference 70 is making them |

**Leaders take half of the loop.** The workload improves for ever, so 6% of this ring's results are leaders: 16 a second, and each of three peers stores them all.
Each takes up to six messages. A worker also rings for it, so the peer bred and claimed 7.1 times a second, where its timer alone would have made it 2.

## By function

`studies/speed/sampler` on the ring of 3 × 5. It now follows the forks of the fork server, which it had missed.

| Of a worker | % |
|---|---|
| The workload makes its weights and sleeps | 22 |
| The workload's log, fitness and breeding | 26 |
| The guard on variables, since the workload reads one in each evaluation | 9 |
| Finding, decoding and copying parents | 11 |
| The guards after user code: inputs, folder, variables, leaks | 9 |
| The spool and the hand-over | 7 |
| Sealing, with its hash and checksum | 2 |
| Taking orders, and the rest | 14 |

In the loop, taking in datagrams is 19% and streams 9%, with the handlers that do not wait. Those that do wait are 12%, results and breeding 16%, collecting from workers 8%, and commits and deltas about 7%.
No line has over 4%. The loop makes 43,000 calls and takes in 69 messages a second.

`perf` watched three pinned one-core peers that burnt 50 ms, on ext4. Of the ring process, the interpreter took 58%, SQLite with its reads, writes and syncs 10%, page faults and trimming 4%, and the cipher 2%.
At 0.8 s the dearest line was the garbage collection of each minute, with 7% of the loop.

## The drill's own share

The workload writes to two files after its clock has stopped, truncates one, and logs each child. With no ring at all, burnt and on ext4, that took **220 µs an evaluation** on this machine.
"The ring's CPU per evaluation" includes all of it. The bare loop neither truncates nor breeds, and took 150 µs. So the waste includes the other 70 µs, which is 0.14 point at 50 ms. We changed neither measure.

## The roofline

In warm loops on the same machine, 25 KB take 15 µs to hash, 6 to checksum, 3.3 to encrypt, 2.5 to write and 10 to pass through TCP. A datagram takes 6 µs, and a sync 200 µs of CPU.

| For one evaluation in the ring of 3 × 5 | µs |
|---|---|
| A quarter are sealed, sent to two holders, and written twice to each of three disks | 21 |
| 6% are copied again, as leaders | 5 |
| The spool, and 0.7 datagram | 7 |
| 0.06 sync | 12 |
| **In all** | **45** |

Without the workload, the ring takes about 1,000 µs there, or over 20 times as much. The difference is [cold Python](where-the-waste-goes.md#cold-code).

## Each attempt

All CPU for each evaluation, in µs, without and with the change. The ring is 3 × 5 at 50 ms unless another is named. [The patch](standard-load-profile.patch) has those that were not kept, each by itself.

| Change | Figures | Verdict |
|---|---|---|
| **Workers know of the next regular look**, and do not ring for a leader in the 0.2 s before it | 1,359, 1,327; 1,270, 1,241; 1,281, 1,244. At 3 × 1: 2,364, 2,203; 2,414, 2,231; 2,298, 2,270 | Kept |
| The same at 0.8 s, 3 × 1 | **9,171, 9,822** over 60 s. Over 180 s: 9,977, 9,795; 9,962, 9,931 | No gain shown |
| **Garbage is collected each minute only after a growth of 2 MB**, and otherwise every ten. At 0.8 s, 3 × 1 | 9,977, 9,499; 9,962, 9,464 | Kept |
| Both, at 5 ms with light weights, 3 × 1, for 25 s | 1,069, 871; 999, 922 | The rates were 368, 374 and 380, 370 a second |
| No such collection at all | 1,348, 1,334 | A bound: nothing to gain at 50 ms |
| A look every 0.25 s, and no ring for a leader | 1,197, 1,124 | A leader would wait 0.25 s, and the 5 s of P8 leave it 0.2 |
| The look after a ring falls on the next tick, and workers know of both | 1,197, 1,132 | The same |
| Leaders always go in rounds of 0.9 s, and share writes of 120 KB | 1,294, then 1,236 and 1,181 | They are overdue after 1.5 s, so a slow disk would soon make ranks inexact |
| A holder coordinates its own leaders | 1,348, 1,327 | Within the noise, and only for the smallest rings |
| The heap is trimmed each minute, not every 10 s | 1,197, 1,161 | It costs 7 MB on average, and 18 MB at the peak |
| Each worker keeps 24 MB of parents, not 4 | 1,359, 1,322 | Up to 20 MB for each evaluator |
| Manifests are compared 6 members at a time, not 32 | 1,359, 1,314 | Noise, since that function has under 1% of the loop |

## What is left

With hardly any leaders, the ring of 3 × 5 gains 28%, which still misses the target by a little. So reaching it takes both a cheaper way for leaders and less Python between two evaluations.
In a small ring a leader's bytes reach the same disks twice, once as an entry and once in a delta. Having the delta serve as the entry's copy is the next design to try.
