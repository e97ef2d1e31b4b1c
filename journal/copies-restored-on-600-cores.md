# Copies restored on 600 cores

## The problem

`kestrel` ran on 600 real cores at `60df67cf`, with burnt cost. No promise was breached, but *archive copies restored* reported a worst case of 196 s, and 16 crashes whose repair was never confirmed. The target is 10 s.

**The measure was wrong.** It waited for the repair of segments that had nothing to copy.

| | Crashes measured | Reported: worst, never confirmed | Corrected: median, p99, worst | Segments with acknowledged entries that were restored |
|---|---|---|---|---|
| `kestrel`, 300 s | 112 | 196.3 s, 16 | 1.0, 2.8, 3.1 s | 322 of 322 |
| `kestrel-fast`, 60 s | 17 | 14.0 s, 2 | 2.0, 2.5, 2.5 s | 48 of 48 |

Each is one run. A segment counts once for each crash of a holder. The checker allows 0.1 s for the machines' clocks, which explains none of the cases.

Both figures leave out two things in `kestrel`. Eight more peers crashed and were launched again within 5 s.
And the scenario kills three neighbours at once, so one segment with 3 acknowledged entries had no live holder for 60 s, until they returned with their disks.

## The cause

A peer logs `supplied` when a new holder has confirmed a segment. It offers only segments in which it has entries, and it deletes an unacknowledged leader once `archive.size` better ones are known.
The measure wanted that event for every segment of the crashed peer. For an empty one it waited for ever, or until the next entry happened to arrive.

These runs acknowledged about 2,000 entries in 600 segments. In `kestrel`, 39 segments had neither a leader nor an acknowledged entry when the measuring began, and 24 when it ended. A small ring has many entries in each.

## Every case

These are all the segments for which the measure gave over 5 s. **None had an `archived` event before the crash, and every other measured segment had one.**
*Rank* is that of the segment's best result, among all that had been logged as copied by then. Only the best 1,000 are leaders.
The evidence is the peers' events, since a drill reads the disks only at its audit. That audit passed.

| Crash at, s | Peer | Segment | Rank | Its next entry came after, s | Reported, s |
|---|---|---|---|---|---|
| 27.6 | 380 | 18 | 2,781 | none came | never |
| 52.0 | 165 | 585 | 1,926 | none came | never |
| 83.7 | 110 | 588 | 2,081 | none came | never |
| 87.0 | 81 | 548 | 1,920 | none came | never |
| 88.4 | 411 | 519 | 2,570 | none came | never |
| 98.5 | 349 | 120 | 2,049 | 196.0 | 196.3 |
| 107.0 | 301 | 529 | 4,035 | none came | never |
| 127.6 | 241 | 588 | 2,102 | none came | never |
| 129.5 | 501 | 127 | 1,794 | none came | never |
| 141.5 | 58 | 81 | 3,102 | none came | never |
| 145.6 | 18 | 519 | 2,602 | none came | never |
| 146.7 | 558 | 580 | 2,304 | none came | never |
| 152.5 | 83 | 407 | 1,806 | none came | never |
| 152.9 | 417 | 92 | 2,945 | 127.8 | 128.6 |
| 154.9 | 399 | 171 | 4,120 | 143.7 | 144.6 |
| 156.3 | 483 | 206 | 2,727 | none came | never |
| 156.3 | 483 | 207 | 2,227 | none came | never |
| 190.7 | 37 | 71 | 1,951 | none came | never |
| 198.6 | 496 | 182 | 2,209 | 37.9 | 38.4 |
| 271.2 | 471 | 457 | 1,501 | none came | never |
| 292.5 | 220 | 580 | 2,379 | none came | never |
| `kestrel-fast`: | | | | | |
| 2.4 | 428 | 210 | 2,130 | none came | never |
| 27.6 | 380 | 20 | 2,350 | none came | never |
| 37.9 | 293 | 497 | 2,802 | 9.9 | 11.1 |
| 52.0 | 165 | 583 | 2,327 | 13.3 | 14.0 |

## The options

| Option | Verdict |
|---|---|
| Have peers confirm empty segments | It adds messages to the product for the sake of a measure |
| Leave out segments that were never confirmed | It would hide a repair that really failed, and keep the 196 s |
| Leave out segments without an acknowledged entry | It gives the same figures here, but would hide a leader that is not copied again |
| Leave out segments with neither a leader nor an acknowledged entry | It gave the corrected figures. An entry counts if it was logged up to 5 s after the crash. In aged, forked and elite runs, the events cannot tell, so every segment counts |

The checker does the last. `test_a_segment_needs_repair_only_if_it_has_a_leader_or_an_acknowledged_entry` fails without it, and shows that a late repair still counts.
