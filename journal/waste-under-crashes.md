# Waste under crashes

**The target of 2.4 points is missed by far, and 0.6.0 has not been shown to be level with 0.5.0.**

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
The second row was meant to settle it, and cannot: the host took 12, 1 and 1% from 0.5.0, and 6, 5 and 3% from the new code. On a quiet host 0.5.0 once wasted 4.9 there. It should be run again.

## What stands in the way

With crashes that cost nothing at all, these peers would still waste 3 points. The target is below that.
A launch could be cut only by keeping an interpreter alive, which a crashed machine does not. At the standard 3% of crashes a minute, in place of this test's 70%, all that crashes add here would be about 0.15 point.

A calm loop also costs more than 0.5.0's: 490 µs an evaluation against 370, with small weights and peers of 6, 1 and 1 cores. The workers have gained as much. Samples of both on a busy machine showed more promotions, polls and wake-ups, but no single cause.
