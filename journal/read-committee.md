# Reads of the best

## The problem

Every read of the best polled most of the ring. To keep that affordable a hub polled at most eight times a second, so the median of 84 ms on
600 real peers was nearly all waiting for the next poll. The aims were 10 ms, a p99 of 50 ms, and a cost that does not grow with the ring.

## A committee cannot be replaced

The plan was to publish each new best to seven peers, to read from four of them, and to replace them when four are unreachable. I tried to model
the replacement, and found that there is none. If four are unreachable they may be on the other side of a partition, where they go on answering
reads with the old best. Whatever the majority then shows, a later read over there is lower. Only a lease could stop those four, and that puts a
clock into P4. In general, every set that may answer a read must share a peer with every set that may show a new best. So if *any* majority may show one, a
read needs half of the ring.

What can be chosen is how rarely a majority is not enough. Arithmetic, for a random partition, and with 3% of the peers down:

| Committee; answers needed | A side of 51% cannot read | Of 60% | Too many are down for the fast way |
|---|---|---|---|
| 7; 4 | 48% | 29% | 0.003% |
| 7; 7 | 0.7% | 0.16% | 19% |
| 15; 12 | 1.5% | 0.2% | 0.08% |
| **24; 20** | 0.05% | 0.002% | 0.06% |

One member is drawn from each of 24 ranges of ids, so a cut along machines or racks does better than a random one. Up to 40 voters, every majority is enough.

## What was built

No new protocol: these are flexible quorums. The committee is a function of the voters, and a round has a quorum only if it misses fewer than 20 of
them. The fast read is the old quorum round, by digest, sent to the committee alone. If 20 have the hub's last committed state and nothing newer, that is
the answer. Otherwise the hub polls as before. Crash vectors, catching up and the joint quorum of a new epoch apply unchanged, and nothing is published.

The rival is the best poll that I could make: it starts at once when idle, and again after 20 ms at 600 peers. It is the commit "Poll for the best at once, and again
after a few milliseconds", which the next one replaces.

Simulated, one run each: `python -m studies.reads --peers 600`, with 100 requests a second and CPU time charged. The run is young, so other traffic is high.

| | Messages a peer a second, all kinds | `best`: median; p99, ms | `top`, p99 |
|---|---|---|---|
| 10% crashing a minute: before | 39.6 | 74; 156 | 137 |
| The best poll | 78.4 | 15; 46 | 50 |
| The committee | 34.4 | 7; 18 | 18 |
| 40% cut off for 15 of 25 s: before | 58.6 | 81; 1,409 | 1,988 |
| The best poll | 86.7 | 15; 1,554 | 1,581 |
| The committee | 58.1 | 14; 1,515 | 1,614 |

The poll nearly meets the latency, at twice the messages of the whole ring. The committee wins on both, and pays with the rare refusal above.

## The first seconds of a partition

Neither design helped there. Until the silent are declared down, 40% of the relays are among them and the rest wait for them, so a majority took three waves.
Now a poll prefers relays that answered the last one, a read's first wave waits 30 ms, and `top` does not wait for a new poll while peers are
falling silent: it calls no rank exact instead. At 120 peers, two seeds, the p99 of `top` was then 217 and 121 ms, and that of `best` 253 and 172.

## Wrong guesses

- I first let one "no" end the fast read. A single member with a full disk would then have sent every read the slow way.
- Reads go through a hub, so they take two round trips and not one. Asking the committee directly costs 48 messages a read, and after each record all 600
  peers would poll.
- I expected a test under random load to show that the committee's share of a quorum is needed. It passed without it, because the smaller side found
  records of its own and refused. The test now scripts the race.
