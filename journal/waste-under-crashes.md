# Waste under crashes

**The target of 2.4 points is missed by far, and 0.6.0 is no better than 0.5.0.** On a quiet host they waste 4.8 and 4.5 points, and their ranges overlap.

## The problem

Fifteen one-core peers at 50 ms wasted 7.4 points under four crashes in 24 s, where 0.5.0 wasted 6.75. Nobody had looked where that went.

## Where it goes

`studies.speed.versus --account` divides the lost time by the fitness log. These are medians of six runs each, in turn, on an idle machine, before the changes below. A run has 340 core-seconds.

| Points | 0.5.0 | Before | Least possible |
|---|---|---|---|
| Launches, until the first evaluation: 1.1 s each | 1.17 | 1.27 | 0.1, to start Python and read 20 MB |
| Their next 4 s | 0.53 | 0.57 | |
| All other peers | 4.98 | 4.95 | 0.1, at 45 µs an evaluation |
| Repeats | 0.10 | 0.15 | 0 |
| Finished work that was lost; repeats of records | 0; 0 | 0; 0 | |
| Waste, net of the bare loop | 6.33 | 6.70 | |

Stack samples and counts of messages, on a busy machine, divide those further:

- **A launch** is 0.7 s of imports: 0.35 for evoring and what it uses, 0.1 for the command line, 0.14 for the worker, and later 0.12 for the web server. Reading the disk and restoring take 0.2 s.
- **The other peers** lose about 3 points without any crash. That is [flat](leaders-on-the-beat.md#against-050).
- **New copies** were 220 MB, at about 12 ms a MB at both ends together, which is 0.7 point. Three neighbours die together here, so P2 needs most of them.
- **Peers were at ease** for 40% of the time, and 80% without crashes.
- **Padding** was 358 KB/s a peer, and 24 of its 81 messages a second. That was new since 0.5.0, which sent 5 KB/s.

The launches and the checks at a join were the suspects, and repeats of records a third. The last cost nothing that we could measure.

## What was changed

| Change | Its own gain |
|---|---|
| [Peers sit out most rounds of padding](measuring-links-together.md#partial-rounds) | A restart makes 1 to 4 peers of 15 send, not all. Counted in the simulator |
| No garbage is collected while a peer imports | About 20 ms a launch, in three pairs on a busy machine |
| [The first copy of a result is hurried](shared-memory-path.md#the-idle-cores-that-were-not) | 1 to 2 s of a wide peer's evaluators at each start. Simulated |

None was timed alone on real peers.

| Waste, points | 0.5.0 | Now | Now, without the wide island | Ray | The host took |
|---|---|---|---|---|---|
| 24 s, with only the first form of partial rounds, and the imports | 5.27, 5.75, 5.17 | 5.73, 6.11, 5.48 | | | Nothing |
| 40 s, with all three | 6.34, 6.17, 5.64 | 7.49, 7.57, 5.73 | 8.03, 6.28, 5.72 | 0.88, 0.57, 1.48 | 1 to 28% |

In the first row the gap was still 0.35 point, as it had been. Those partial rounds became whole whenever their convener restarted, which was then mended.
The second row was meant to settle it, and cannot: the host took 12, 1 and 1% from 0.5.0, and 6, 5 and 3% from the new code. On a quiet host 0.5.0 once wasted 4.9 there.

## On a quiet host

The second row then ran again, on `3f60d83f`, with nothing else on the machine. The host took 0.01%. Each cell has seeds 0, 1 and 2, which have 5, 5 and 4 crashes. No ring breached a promise.

| | 0.6.0 | Without the wide island | 0.5.0 | 0.1.0 (`02d99af`) | Ray |
|---|---|---|---|---|---|
| Waste, points | 4.75, 4.45, 4.88 | 4.59, 4.61, 4.39 | 4.52, 4.69, 4.11 | 3.29, 3.53, 3.27 | 1.35, 1.43, 1.34 |
| The ring's CPU an evaluation, ms | 2.47, 2.42, 2.51 | 2.40, 2.50, 2.29 | 2.35, 2.49, 2.13 | 1.72, 1.94, 1.67 | |

So the 7.5 points were the host's doing, and taking out what it stole does not correct for that. Seed by seed, 0.6.0 is 0.23, -0.24 and 0.77 above 0.5.0, which three runs cannot tell from nothing.
**0.1.0 wastes a quarter less than either,** on every seed. It lacks all that was added since, and the gap was not divided among those things.

The calm cases ran side by side for 30 s, on `831c2c14`. The host took 1.5% in 0.5.0's first runs, and at most 0.12% otherwise. 0.1.0 had nothing beside it, which may flatter it.

| Waste, points | 0.6.0 | Without the wide island | 0.5.0 | 0.1.0 | Ray |
|---|---|---|---|---|---|
| 50 ms, 3 peers of 5 | 1.97, 1.86, 2.34 | 1.79, 1.87, 1.92 | 2.43, 2.18, 2.21 | | 1.12, 1.05, 0.93 |
| 0.8 s, 15 peers of one core | 1.07, 1.08, 0.99 | 1.03, 1.08, 1.04 | 1.06, 0.99, 1.11 | 0.97, 0.90, 0.81 | 0.93, 0.90, 0.78 |

Without the wide island, wide peers have gained 0.3 point. At 0.8 s nothing has changed, and Ray too misses the target of 0.7.

## What stands in the way

With crashes that cost nothing at all, these peers would still waste 3 points. The target is below that.
A launch could be cut only by keeping an interpreter alive, which a crashed machine does not. At the standard 3% of crashes a minute, in place of this test's 70%, all that crashes add here would be about 0.15 point.

A calm loop also costs more than 0.5.0's: 490 µs an evaluation against 370, with small weights and peers of 6, 1 and 1 cores. The workers have gained as much. Samples of both on a busy machine showed more promotions, polls and wake-ups, but no single cause.
