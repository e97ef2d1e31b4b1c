# Placing copies across zones

**Problem.** Placement knew only hosts, and took them from gossip. Destroying one of three zones lost 4 to 7% of the acknowledged entries of 48 real peers. The simulator had never shown it: its founders have ids in blocks, and the stride that orders them spreads any block. Peers that join in random order are not spread.

**Decision.** Each member's zone, rack, host and capacity are in the agreed config. One pure function of it deals out the copies, with a cap on each peer's load (`peer/membership/placement.py`). It promises two zones. One copy in every zone would load a zone of a tenth 3.3 times.

## Four ways

`python -m studies.placement` computes the holders of 3 copies, and runs no peer. A ring of 100 peers doubles, one join at a time, for 4 seeds. *Lost* is the part of the key space that has all its copies in the worst zone. The load of the fullest peer, and the bytes that a join moves, are in shares: what one peer holds in an even ring. So a join has to move about 1.

| Zones | Way | Lost | Fullest, mean and worst | Moved, median, mean and worst |
|---|---|---|---|---|
| 1 | Successors | 100.0% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | **Capped sweep** | 100.0% | 1.33, 1.50 | 0.83, 1.08, 9.55 |
| 2 | Successors | 17.9% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | The walk | 0.0% | 3.36, 5.47 | 0.83, 0.88, 3.40 |
| | Rendezvous | 0.0% | 2.56, 3.37 | 1.28, 1.34, 3.27 |
| | **Capped sweep** | 0.0% | 1.47, 1.50 | 1.50, 2.23, 20.64 |
| 3 | Successors | 5.2% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | The walk | 0.0% | 4.86, 6.93 | 0.81, 0.97, 4.68 |
| | Rendezvous | 0.0% | 2.56, 3.35 | 1.26, 1.33, 3.07 |
| | **Capped sweep** | 0.0% | 1.47, 1.50 | 1.36, 1.88, 20.02 |
| 6 | Successors | 1.6% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | The walk | 0.0% | 2.70, 4.34 | 0.93, 0.95, 2.44 |
| | Rendezvous | 0.0% | 2.54, 3.35 | 1.25, 1.32, 3.27 |
| | **Capped sweep** | 0.0% | 1.47, 1.50 | 1.22, 1.66, 18.76 |
| 80/10/10 | Successors | 42.1% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | The walk | 0.0% | 10.24, 14.58 | 0.28, 0.82, 9.12 |
| | Rendezvous | 0.0% | 3.26, 4.75 | 1.20, 1.33, 3.65 |
| | **Capped sweep** | 0.0% | 1.61, 2.28 | 3.74, 5.92, 34.99 |
| 90/10 | Successors | 66.2% | 1.38, 1.79 | 0.82, 0.83, 1.20 |
| | The walk | 0.0% | 8.96, 14.41 | 0.55, 0.80, 9.12 |
| | Rendezvous | 0.0% | 5.45, 7.55 | 1.03, 1.31, 5.13 |
| | **Capped sweep** | 0.0% | 3.49, 5.00 | 1.88, 3.48, 28.95 |

- **Successors** is release 0.3.0. It moves the least, and loses data.
- **The walk** takes the next peer of each new zone, as Cassandra does. Cassandra evens that out with many tokens for each node. With one, the peer after a long run of other zones holds all of that run, and it gets worse with size: 7.7 shares at 1,000 to 2,000 peers in three zones, and 20 in 80/10/10.
- **Rendezvous hashing** moves little, but three draws for each peer are too few to even out. It takes quadratic time, about 20 ms at 200 peers.
- **The capped sweep** was chosen. A full disk or a swamped peer lasts, while a move is paid once. At 4,000 peers it takes 25 to 45 ms for the entries, and 25 to 35 ms for the islands. An epoch that changes only votes or settings reuses the last.

Its price is in the last column. The cap falls as the ring grows, so now and then many peers have room for one segment less, and one join moves many copies. Before large sets were dealt first, from 1,000 to 2,000 peers in three zones a join moved 2.3 shares on average and 186 at worst. In 80/10/10 it was 19 and 324, since the small zones are nearly full. The old copies stay as spares, so a ring whose size goes back and forth does not move the entries again.

A table of holders in the config, changed as little as possible, would move less. It was not built: every wave of leavers would put a row for each member into the proposal, where it now puts a bit.

## What each step gained

Mean shares moved by 15 joins of a ring of 300. These short samples miss most of the bursts above.

| Step | 1 zone | 3 zones | 80/10/10 | Commit |
|---|---|---|---|---|
| The first sweep | 20.1 | 10.3 | 14.8 | "Place copies by a capped sweep over zones, racks and hosts" |
| Joins split equal segments in scattered order | 2.5 | 5.6 | 12.9 | "Split equal segments in scattered order" |
| A third zone only within 4 places, and slack for small zones | 1.4 | 2.3 | 9.2 | "Seek a third zone only nearby, and give a small zone slack" |

- Joins used to halve the widest segments in the order of their keys, which left one long arc of wide ones. Its copies spilled far, and each join shifted them all: 178 shares at 1,500 peers. That was not foreseen.
- With three zones, asking for all three is a matching with no slack, so one join shifted a long chain.
- **Dithered caps failed.** Giving each peer a cap up to 12% lower spreads the bursts over all joins. But the lost slack raised the mean at 1,500 peers from 1.4 to 4.9 ("Try slack, a bounded look-ahead and dithered caps in the placement").
- A wide segment could find every peer a little too full, and then loaded one 1.77 times. Dealing large sets first mended that. The first guess, that only sets of twice the mean mattered, changed nothing.

## On real peers

48 peers with slept evaluations shared 4 cores, and joined in random order. After 3,000 submits one zone's processes and disks were destroyed. Each row is one run. Where a zone had half of the peers or more, `recover` followed.

| Zones | Acknowledged entries lost | Leaders, islands | History rows lost, and those over 15 s old |
|---|---|---|---|
| 2 | 0 of 5,289 | None | 326, 0 |
| 3 | 0 of 5,172 | None | 12, 0 |
| 6 | 0 of 5,248 | None | 34, 0 |
| 38, 5 and 5 peers; the 38 are lost | 0 of 5,214 | None | 124, 0 |
| 3, after every machine was drained and replaced | 0 of 3,772 | None | 150, 0 |

The first runs lost 269 to 3,258 old rows of the history. A file has two copies, its writer's and one other, and the other could be in the writer's zone. The unit test had asked for three copies. It now asks for two as well.

## Capacity

The bytes that islands send grow with their owner's evaluators, so a peer's share of them follows its own. Their size at rest does not, and is not capped: a few wide peers that are the only other zone of many narrow ones store all their islands. In rings of 4- and 192-core peers no narrow peer holds a wide one's islands, unless there are fewer than four wide peers, or the only other zone has none. A history file goes to a member that is drawn by capacity, and to the holders of that member's islands. Hubs go to peers that are at least as wide as the one with the median evaluator.

Segments do not follow capacity. `archive.disk_mb` is one budget for every disk, and a segment 48 times as wide would overrun it. So entries and claims are shared equally. A peer answers claims on one core however wide its machine is, and a narrow peer gets no more of them than a wide one.

## The committee

Reads ask 20 of a committee of 24, and every quorum needs 5 of them. Drawn by id, a zone of 45% can have 20 seats by chance, about once in 10,000 rings, and its loss would stop the ring. In a ring of over 40 voters the config now names a committee in which each zone has its share. With six equal zones or more, reads then go on as before while one is down. With fewer they poll the ring until the next epoch passes over that zone. A committee of 30 would spare three zones that pause, but about one random half in 20 would then lack a quorum, so it was not built.

## Stand-ins

Dealing again whenever a peer goes down would cost every peer those milliseconds at each rumour. So the usual holders depend on the config alone, and a stand-in is the next live peer that restores the second zone. It has no cap of its own. Instead, a zone takes stand-ins only while it has a fifteenth of the live peers, or the first peer of a zone to come back would be offered everything.

A promotion at first counted a slow holder as one without room, so a zone whose disks all took 3 s to sync let entries be acknowledged in the other alone. Now only a disk that fails has no room (`tests/peer/test_two_zones.py`).

A spare copy used to be dropped on the word of peers nearer to the key. Holders are no longer in that order, and two configs can each make the other's holders spare. So a holder now confirms such an offer only in the sender's own config.
