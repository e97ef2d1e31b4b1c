# A finish and a drain on slow disks

## The problem

With syncs of 2.5 s a drain took 107 s, and one disk of three with syncs of 3 s held up the finish for over 30 s. We blamed the copying. After [it was replaced](sets-of-blobs.md), a drain of real peers still took 131 s, of which the hand-over was 22 s. A trace of the quorum rounds showed the rest.

A busy disk is always in a sync, so each write waits for up to two. What counts is therefore the number of steps in a row.

## What helped

**A change of config no longer writes back a best that has moved.** A quorum read repeats its round until all that it read is synced. While a search improves, the best or the floor moves during every round, so each step of Paxos took two. Only new voters, a recovery and the finish need those two values. This took a drain from 12 rounds in a row to 7.

**The window of deliveries widens further for slow disks,** to 1,024 entries or 8 MB, and grows ninefold in a round. It also widens at once if the peer's own disk is slow, since after a cut no holder has answered yet.

| Seconds | Before | Each change alone |
|---|---|---|
| A drain, seven simulated peers, syncs of 2.5 s, one seed | 67 | 41 |
| The same on real processes with slept syncs, and entries of 400 KB | 63 and 131 | 57 |
| With entries of 25 KB | Not run | 41 |
| From `stop` to the finish, one disk of three with syncs of 3 s, six seeds | 30 to 50 | 13 to 17 |
| All three disks slow, after a cut of 45 s | 42 to 44 | 29 to 38 |
| The same without a cut | Not run | 29 to 41, with the last two attempts below |

## What failed

- **Holding other writes back between the votes of a change,** so that each vote would find an idle disk. The simulated drain took 41 s either way, and a real one took 64 s in place of 41, as the hand-over's writes were held too. The commit is "Try holding other writes back between the votes of a change".
- **Skipping the sync before a peer reports that it is done,** if a majority has the reason for the stop. The six finishes on three slow disks gained 0.7 s on average.
- **Waiting longer for that sync,** in place of asking a majority. They gained nothing, and those with one slow disk lost 5 s.
- **A longer timeout for promotions** gained nothing either.

## What is left

The aim was a drain within 30 s, and it is missed. Seven rounds of votes and two of hand-over remain, at 4 to 5 s each. A finish on disks that are all slow is alike, with or without a backlog. A proposer that kept its promise from one epoch to the next, as in Multi-Paxos, would save two rounds. A separate file for votes might halve the others, unless the device itself is what is slow. Neither was tried.
