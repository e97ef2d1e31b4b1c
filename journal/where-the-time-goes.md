# Where the time goes on 600 cores

## The questions

The simulator charges no CPU to a peer, and one machine can hold 600 evaluators only if they sleep. That leaves two questions, for 75 machines of 8 cores.

1. **How soon do 600 burnt cores reach an answer under churn, and how far is that from the least that they could need?**
2. **What is their goodput with the wide island on, and where does the rest go?**

`studies.answer.machines` runs the search and prints the tables.
The job is `nk` with 25 KB inherited, and evaluations that burn 0.4 to 1.2 s of CPU. Of the machines, 3% crash in a minute and stay down for a minute on average; a third come back empty. Each machine reads `best` from its own peer twice a second.
The machines are virtual, and 2 ms apart. Their processors differ, which burnt time hides. Every figure is one run, and the simulator's seeds spread by about 10%.

A second cluster of the same size asks whether the rules that were kept gain what their first forms did, and whether `status` gives the same goodput as the function's log at this size.

## The limit

No search is known that needs fewer evaluations with these operators than a central steady-state GA, with no delay, no crash and no CPU of its own. So that is the limit: `studies.answer nk --cores 600 --methods steady:size=16`.
It reaches a loss of 375 after 21.5 s, 300 after 74 s and 270.2 after 182 s. At 50 ms that is a sixteenth. Listing a record adds at least its one repeat.

Other ways to pick the parents do not lower it. With a second parent that differs from the first, is drawn evenly, or comes from the best 48, six seeds of `nk`, `maxsat`, `ellipsoid` and `route` stayed within 15% of the plain rule, in both directions.

## The first table

On `2466ff7e`. A client read the answer after **37.0 s, against a limit of 22.3 s.**

| Phase, s | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Launch until the peer listens | 3.65 | 4.06 | 5.43 | Not traced. Two of the last three were among the last in the next row too |
| Start until a first evaluation | 0.11 | 0.16 | 0.37 | |
| Start until a first bred child | 0.95 | 1.18 | 1.66 | Waiting for eight founders |
| Start until 375 is found | | | 34.7 | One finder |
| From then until its child begins | 0.61 | 0.91 | 1.13 | Waiting for credit to push it, and then for an evaluator |
| From then until a client reads it | 2.31 | 2.69 | 2.99 | All wait for the hub's round and the repeat. The spread is that of the clients' reads |
| Stop until done | 1.09 | 1.21 | 1.55 | The longest evaluation under way |
| Stop until finished | 3.60 | 3.61 | 3.62 | All wait for the next heartbeat |

Of 26,029 reads of `best`, all were answered: half within 17 ms, and 99% within 140 ms. Reads at a machine that had been up for under 10 s are left out.

| Share of the cores of machines that were up, % | First 30 s | 30 to 190 s | 50 ms, first 30 s |
|---|---|---|---|
| **Goodput** | **92.5** | **94.4** | **59.6** |
| Repeats, mostly of records | 0.3 | 0.3 | 0.1 |
| The peers' loops, which includes sending | 1.7 | 1.4 | 7.8 |
| Their other threads, which is the disk | 0.5 | 0.4 | 3.3 |
| Kernel threads and interrupts | 0.7 | 0.7 | 2.8 |
| Idle, while an evaluator waits for a child | 0.5 | 0.5 | 15.8 |
| The rig: the host, its tunnel and agent, and the study | 3.2 | 2.2 | 9.9 |
| A disk was busy, % of the time | 0.8 | 0.8 | 3.9 |
| A machine sent, MB/s; its tunnel counts each byte twice | 5.7 | 5.4 | 47 |
| A child's better parent had been outdone for, s: half; 90% | 0.41; 1.22 | 0.83; 2.54 | 1.55; 3.09 |

So there is no tail, and the machines are busy. **They are busy with stale parents.** All that the ring itself takes is under 4%, and the answer is 66% late.
The same job with no weights took 27.0 s, and its parents had been outdone for 0.03 s. The difference is the budget of pushes, which allowed 1.4 a second with weights, while the peer sent 75 times as many bytes for its copies.

At 50 ms it was far worse: 18.9 s against a limit of 1.4, with reads of 1.6 s. In a search that gains, nearly every result is above the floor, which is seconds old. Each then crosses the network about nine times: with its island, as a leader, and with its owner's island.

## What was changed

Each row adds to the one above. The runs at 50 ms after the first had no crashes; the first had one.

| 50 ms | 375 is read, s | 300 is found, s | Goodput, % | The parent is outdone for, s | Stop until finished, s |
|---|---|---|---|---|---|
| As it was | 18.9 | Over 50 | 59.6 | 1.55 | 11.9 |
| **A peer hears as many pushes as it makes results** | 9.4 | 32.5 | 58.2 | 0.62 | 9.3 |
| **It sends only twice its share of the leaders, until they are 2.5 s old** | 6.4 | 15.5 | 72.4 | 0.11 | 1.2 |
| An owner takes no leader into its island. Not kept | 6.5 | 17.5 | 71.2 | 0.14 | 1.7 |

| 0.8 s | 375 is read, s | Goodput, % | The parent is outdone for, s | Sent, MB/s |
|---|---|---|---|---|
| As it was | 37.0 | 92.5 | 0.41 | 5.7 |
| More pushes | 32.4 | 92.7 | 0.11 | 6.8 |
| All three | 31.2 | 93.2 | 0.14 | 6.2 |

- **I expected most from the third change,** since a third of the copies are the owners'. It is the most that "a leader's weights travel once" could gain in such a search, and it gained nothing that one run can show. By the time a leader reaches its owner, the owner's island is mostly better.
- **The pushes now exceed 40 KB/s** on peers that make over three large results a second. That is on purpose: it buys an eighth of the time at 0.8 s and half at 50 ms, for no waste that shows. The rule that was kept allows half as many as the runs above, and goes by the narrowest peer.
- **Leaders are held only while the wide island breeds most children.** All peers then draw from the same parents, so none has much more than its share of the best. Otherwise one peer may have them all, and lists would be inexact meanwhile. The rule that was kept also sends them in rounds, since in a steep climb each new result is among a peer's best.

## The second table

On `6f08ecdc`, with the rules that were kept. An evaluator also [no longer waits a round](waste-under-crashes.md) for its peer's first copy. The runs were in turn on a new cluster: 0.8 s, 50 ms, 0.5.0, 0.8 s, 50 ms.

| Seconds | 0.5.0 | 0.8 s, two runs | Its limit | 50 ms, two runs | Its limit |
|---|---|---|---|---|---|
| **A client reads 375,** on half of the machines | 136.8 | **29.8; 31.8** | 22.3 | **4.7; 5.5** | 1.4 |
| 300 is found | | | 74 | 14.4; 14.5 | 4.6 |

| Phase of the first run at 0.8 s, s | Half | 90% | Last |
|---|---|---|---|
| Launch until the peer listens | 2.83 | 3.60 | 4.29 |
| Start until a first evaluation | 0.10 | 0.15 | 0.19 |
| Start until a first bred child | 0.71 | 0.89 | 1.10 |
| Start until 375 is found | | | 27.3 |
| From then until its child begins | 0.19 | 0.39 | 0.66 |
| From then until a client reads it | 2.51 | 2.99 | 3.19 |
| Stop until done | 1.39 | 1.53 | 1.65 |
| Stop until finished | 4.11 | 4.11 | 4.12 |

| The first 30 s of the first runs, % of the cores | 0.5.0 | 0.8 s | 50 ms |
|---|---|---|---|
| **Goodput** | 95.3 | **93.7** | **81.5** |
| The same, after 30 s | 96.6 | 94.2 | |
| Repeats | 0.0 | 0.3 | 0.0 |
| The peers' loops | 1.1 | 1.6 | 5.7 |
| Their other threads | 0.3 | 0.5 | 2.0 |
| Kernel threads and interrupts | 0.6 | 0.7 | 2.0 |
| Idle | 0.3 | 0.6 | 2.3 |
| The rig | 2.5 | 2.4 | 6.0 |
| A child's better parent had been outdone for, s: half; 90% | 10.5; 21.7 | 0.10; 0.67 | 0.13; 0.38 |
| Reads of `best` in the whole run, ms: half; 99% | 15; 58 | 16; 127 | 73; 464 |

So the lab's job is 4.4 times as quick as in 0.5.0, and within 1.4 times its limit. It pays two points of goodput for that, and the slowest reads take twice as long.

`status` gave a recent goodput of 98.9% where the table has 94.2. It times evaluations by the wall clock, by which the log gives 98.8. It cannot see that an evaluation was off its core for 4.6% of the time.

## What stands in the way

- **At 0.8 s, 8.5 s are over the limit.** About 1.5 s are the listing beyond the repeat itself, which waits for the hub's round of 0.8 s and then for the leader's write. About 1.7 s are the missing goodput, of which the rig has two fifths. The rest is stale parents: with no weights, and so with 28 pushes a second, 375 was found 3.5 s sooner.
- **Goodput misses its aim of 98%.** Without the rig it would be 96.7. The loop has no hot spot: in a profile, no function of ours had over 8% of the samples with its callees, and 45% were in the event loop's native code.
- **At 50 ms the answer takes 3.6 times the limit.** A parent is 0.13 s out of date, which is nearly three evaluations. A push takes two hops of 25 KB through loops that share their cores with eight evaluators. Only fresher news would help, and it is bounded by 80 pushes a second, of 10,000 results.
