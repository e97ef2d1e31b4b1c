# What a peer costs before it evaluates anything

## The problem

At 0.8 s an evaluation, a one-core peer of 0.3.0 wasted 0.6 point, against a target of 0.3. The census, the catalogue, the copies and admission had since been added, and its loop and its disk's thread cost 5 to 30% more, by the run.
We knew by running both side by side. Goodput was useless on a shared machine, so all figures here are CPU time, on 4 cores of a busy VM, with 25 KB of weights. Two equal rings differ by about 4%.

## Where it went

We logged every timer, message and answer from the disk's thread in 8 slept peers, with the thread's CPU clock. The loop took 8.6 ms a second, logging included. It woke 3.3 times a second, and three quarters of its time fell on the whole second.

| Of the loop, about | ms a second |
|---|---|
| A commit, a delta sent and a delta applied, with the disk's answers | 2.4 |
| The heartbeat's poll, its outcome and the census | 1.3 |
| Opening 8.5 datagrams, and the wake-ups that they cause | 1.6 |
| Results, breeding and claims | 1.1 |
| The transport's polls, a quarter of a second after each large message | 0.4, and its datagrams |
| Answers to notes of the witness | 0.3 |

About a dozen tasks wake on each whole second only to find nothing to do. We expected to merge them, but after the first each timer takes 6 µs.

## What stayed

Rings of 5 slept peers, all running at once, one run each. Each row includes those above it. Figures are ms for each evaluation, of the loop and of the other threads.

| | 0.8 s | 50 ms |
|---|---|---|
| 0.3.0 | 6.07; 1.53 | 0.77; 0.23 |
| Before | 6.89; 1.92 | 0.96; 0.27 |
| **A poll behind the pieces.** A channel that was idle asks for its acknowledgement on the connection, at most once a tick. The timer then wakes neither end | 6.47; 1.93 | 0.97; 0.30 |
| **Notes without answers.** Nobody waits for the witness, yet each note woke the loop, and forced patient writes into a commit of their own. Nearly half of the notes repeated the last | 6.37; 1.73 | 0.92; 0.26 |
| **Admission keeps a tally.** It had compared the manifests once for each holder and version. The heap's upkeep moved onto the tick in the same step | 6.03; 1.61 | 0.94; 0.26 |

So they gain 13% together at 0.8 s, and nothing that we can tell from noise at 50 ms. With the batched data path as well, 3 pinned peers that burn 0.8 s used this much, one after another:

| ms an evaluation | Loop | Other threads | Worker | Points in all |
|---|---|---|---|---|
| 0.3.0 | 4.81 | 1.23 | 0.48 | 0.81 |
| Before | 6.19 | 1.74 | 0.59 | 1.07 |
| Now | 4.52 | 1.28 | 0.48 | 0.78 |
| A prototype with commits, deltas and claims, and no other promise | 0.66 | 0.26 | 0.30 | 0.15 |

**The target is missed.** On this machine 0.3.0 wasted 0.8 and not 0.6, so the target would be about 0.4. The prototype is the roofline that we have. It has no membership, token, archive or SQLite.

## What did not stay

Each was a patch of a few lines on a copy, made only to measure. Rings of 3 slept peers at 0.8 s, all at once:

| Tried | Loop; other threads, ms | Why not |
|---|---|---|
| Nothing | 6.20; 1.64 | |
| The heartbeat on the whole second, and so every 2 s | 5.85; 1.78 | A heartbeat is due within 2 s, which leaves no slack |
| A census at every other heartbeat in rings of up to 8, as in larger ones | 5.58; 1.56 | It doubles the time for which an acknowledged entry is in no catalogue, where a few crashes are the whole ring. That is too much for 0.09 point |
| A commit and a delta every 3 s | 4.61; 0.98 | A copy may be only 3 s old. Even this saves only a quarter |
| Pages of 16 KB, in the rings of 5 | 6.18; 1.73 against 6.03; 1.61 | No gain, nor at 50 ms |

At 20 results a second, `perf` gave 60% to the interpreter, 22% to the kernel, 3% to SQLite and 2% to the cipher. Syncs and writes were 3% each. So [the bytes still hardly matter](where-the-waste-goes.md).
No part is over a third, and each is cold Python that a promise needs every second or two. Halving the whole would take a native loop for the commit, the delta and the poll.

A peer without new results still commits every 2 s, and its holders sync those versions. Leaving them out would help evaluations that take minutes. But a restart reports the time of its state, and the checker holds that to the deadline, so it would first need another proof that a copy is current.

## A launch

One of 3 slept peers at 50 ms was killed and started again on its disk of 800 members, on one core. Medians of 11, with the four builds taking turns:

| | Until the first evaluation, s | CPU in the first 1.6 s: peer; workers |
|---|---|---|
| 0.3.0 | 0.63 | 0.66; 0.13 |
| Now | 0.70 | 0.65; 0.17 |
| The [nursery](fork-server.md#one-interpreter-for-all-slots) forked from the peer before it imports its command line | 0.65 | 0.77; 0.06 |
| The options parsed without cyclopts | 0.65 | 0.61; 0.17 |

The launch thus costs 0.8 s of CPU, and about 1.2 s with an empty disk, before the new far copy and the evaluation in flight. **The targets, 0.5 s and 0.8 s for a whole crash, are missed**, and the first evaluation is a tenth later than in 0.3.0.
Imports are 0.42 of the 0.54 s that the main thread uses in its first second: 0.09 for cyclopts, 0.13 for evoring's own modules, and the rest for asyncio, msgspec and the like. aiohttp takes 0.1 to 0.2 more on a thread.

Each of the two designs gains 0.05 s, which is within the spread. Neither was kept, since each is a second way to do one job. A forked nursery also differs from a fresh one in its path, buffering, descriptors, limits and command line.
We had expected 0.11 s from it, but the peer then pays for the fork and for the modules that only workers use. Turning the collector off during the imports gained nothing.
Importing aiohttp only for the first client would make about 1% of `kestrel`'s requests wait for it, by our estimate, which is their p99.
