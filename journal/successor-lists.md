# Replication on successor lists

## The problem

With 3% of 600 peers crashing a minute, one crashes every 3.3 s and about 17 are always down. Three neighbours die within
30 s some 360 times in three weeks. So membership never holds still, "the three replicas" of a key change all the time,
and whatever is kept only in memory is lost several times a day. The figures come from the first design's Monte Carlo
runs; the published designs below were weighed from its notes and from memory, not read again.

## Designs weighed

| Design | What it offers | Why ours differs |
|---|---|---|
| Chord | Successor lists, repaired by pointer stabilisation | A table of 600 fits in every peer, so there are no pointers to repair. Stabilisation cannot merge a split ring. |
| Cassandra's pending ranges, CATS, Scatter | Consistent hand-off when a replica group changes | Each change needs agreement, and there would be 36 a minute. Here a crash changes reachability only; the roster is fixed. |
| Dynamo | Sloppy quorums, with hints for the absent | We keep the sloppy quorum. But a hint is a second-class copy, and P1 counts it, so a stand-in is a full replica that repairs like any other. Entries never change, so union replaces vector clocks. |
| DHash | Merkle trees between neighbours | A segment's entries all belong on the same peers, so 16 digests, which fit in a datagram, and one list do the job. |
| Carbonite | Keep surplus copies, and count them when they return | Taken whole, for the archive and for island copies. |
| Virtual nodes | Even load | Even spacing gives that already, and 600 replica groups lose data far more rarely than thousands. |

## What was built

- **Acknowledge after three syncs on the first peers that answer.** A peer that is silent for 0.5 s is hedged, not waited for.
- **The receiver pulls.** With pushes, both surviving holders would send the same 33 MB to a stand-in. With pulls the
  receiver keeps one set of ids in flight, so two suppliers share the work, and it paces itself.
- **Drop a spare only on the word of peers nearer to the key.** Distance is a total order, so no two peers can each drop
  their copy because the other has one.
- **Island state uses the same lists but not the same repair.** It changes, so it is a manifest over content-addressed
  candidates, with a short version vector to tell an older version from a fork.

## What failed

- Holders whose disks refused were first *shunned* for 30 s. In random scenario 867 every disk was full for 10 s, every
  peer shunned every holder, and a peer that lost its disk 23 s after space had come back recovered a state 35 s old.
  Refusing holders now stay on the list, beside a stand-in, so their recovery is seen at the next round.
- A restart from a damaged disk with no holder in reach went on without the unreadable members, as it should. But its new
  state then *covered* the holders' intact copies, which were deleted. A peer now asks each holder for what it lacks
  before it sends that holder its first copy.
- Row checksums were thought to be enough against damage. In scenario 975 a peer's index vouched for an entry that a scan
  of its disk could not find, so the ring had two copies and counted three. The scrub now ends with SQLite's own integrity check.

## Machines of unequal size

Version 0.2.0 walked the whole ring for a host that was not in the list yet. On machines of 12, 11 and 1 peers, the lone peer
was the third host of every list, so it held all 24 segments, eight times its share.

| Option | Result |
|---|---|
| Prefer new hosts among the first 9 peers only | Bounds the load at exactly three shares, which the randomness of keys then exceeds. Nine neighbours on one host leave a segment on one machine. |
| Prefer new hosts among the first 5; if all five share a host, assign a distant peer that has room | Chosen. The lone peer holds 5 segments. The assignment is one sweep round the ring, made only when some list needs it. |

With machines of 23 and 1 the two wishes contradict each other: a second machine for everything is the lone peer. The bound on
the load wins, since a peer that is swamped keeps nothing safe.
