# The agreement, enumerated

## The problem

[Epochs](epochs.md) run Paxos on a register whose acceptors may come back on any earlier disk, and whose voters change. No textbook proof
covers that. Random scenarios seldom hold one round back across a restart and a whole recovery, which is where such a protocol goes wrong.

## The method

`tests/agreement` visits every state of a small model, breadth first. `Agreement`, `Config`, `RunState.merge`, the choice of voters and the
count of a majority are the peers' own code. Rounds, recovery and restarts are modelled, one answer at a step. A model in Promela would be
searched faster, but it would be a second copy of the protocol, and nothing would keep the two alike.

| Property | Checked as |
|---|---|
| One config for each epoch | No two decided configs of one epoch differ |
| P4 across epochs | A round with a quorum reads the best of every such round that ended before it began |
| No revival | It also reads that round's epoch, or a later one |

All hold unless a majority of some epoch's voters have lost their disks, or are retired, and have not caught up. Only safety is checked.

The model allows more than the peers do. Askers are not voters, gossip can bring an asker anything that was ever written, an old disk is an
empty one that gossip fills, and no crash vector is inherited. It leaves out steps that only make a peer know more or vote less. Those
reductions are argued by hand, so three *step by step* scenes put them back. Peers that a scene treats alike are sorted. It assumes that a
new incarnation outranks the earlier ones, and that digests do not collide.

## The scenes

`python -m tests.agreement` runs all, in about half an hour of CPU and 3 GB for the largest. Eight of these, and six of those further down, take seconds and run with the tests.
Each proposer has one number, and goes on into the next epoch if another's config is decided first.

| Peers | Scene | Lost disks | States |
|---|---|---|---|
| 3 | Two proposers | 0 | 31,911 |
| 4 | A voter is replaced while a best is written | 0 | 17,740 |
| 3 | One change | 1 | 317 |
| 3 | A best | 3 | 87 |
| 5 | A best | 2 | 1,924 |
| 3 | A best, both passes of recovery, step by step | 1 | 533 |
| 3 | A founder is joined by two, and a best | 1 | 22,277 |
| 3 | Two proposers | 1 | 1,763,034 |
| 5 | Two proposers | 0 | 1,198,877 |
| 4 | Two proposers remove different voters | 0 | 872,396 |
| 4 | A replacement against a change of a setting | 0 | 411,937 |
| 5 | Two replacements, after or against each other | 0 | 4,086,075 |
| 4 | A replacement and a best | 1 | 2,189,902 |
| 4 | A replacement | 2 | 133,307 |
| 5 | Two voters are replaced, and a best | 0 | 34,040 |
| 5 | Two voters are replaced | 1 | 18,339 |
| 5 | Three voters become five | 1 | 25,011 |
| 4 | A live voter is retired and removed, and a best | 1 | 7,298,478 |
| 5 | A best, a retirement, both passes | 2 | 89,634 |
| 5 | A best, both passes | 3 | 18,042 |
| 3 | One change, both passes, step by step | 1 | 6,364 |
| 4 | A replacement, step by step | 0 | 969 |
| 3; 4; 5 | A best, both passes, and lost disks [say so](lost-disks.md). A majority of them is not excused | 5 | 2,681; 321,414; 2,152,376 |

None has a breach. Five peers with a change, a best and a lost disk together did not end in ten minutes, and are not covered.

## Planted bugs

The tests plant each, and require a breach.

| Bug | Breach | Steps | States |
|---|---|---|---|
| No joint quorum | Revival | 8 | 778 |
| A new epoch counts as carried at once | Revival | 8 | 723 |
| The accepted proposal is ignored | Two configs | 8 | 577 |
| A higher promise is ignored | Two configs | 10 | 2,132 |
| No crash vector | The best falls | 7 | 37 |
| Voting before catching up | The best falls | 5 | 10 |
| Catching up from any majority | Revival | 12 | 343 |
| Voting in a superseded epoch | Revival | 8 | 67 |

## Skipping the write-back of a best

A change of config that has no use for the best does not write a newer one back, except in a sole voter's joint round (`RunState.due_without_scores`). That came after the model, whose proposers always wrote back. Now they call the real rule,
and may do either. One that skips also forgets the best, which allows more than the peers do.

The rule is sound. A best that a read has returned is on a majority already, so only a change of voters needs to move it, and [`transferred` carries what the joint round has read](slow-disks.md#fewer-rounds-for-a-leave). If the proposer forgets that, or the exception is taken out, the best falls. Both stay as planted bugs.
The scenes above that have both a change and a best were counted before this. These were run again, or are new:

| Peers | Scene | Lost disks | States |
|---|---|---|---|
| 4 | A voter is replaced while a best is written | 0 | 20,892 |
| 3 | A founder is joined by two, and a best | 1 | 22,703 |
| 5 | Two voters are replaced, and a best | 0 | 40,332 |
| 4 | A replacement and a best | 1 | 2,592,679 |
| 3 | A change of a setting, and a best | 2 | 203,659 |
| 4 | A replacement and a best | 1 | 2,402,601 |

None has a breach. Two proposers with a replacement and a best did not end in eight minutes, and the scene with a retired voter was not run again.

## Founding, and the choice of the next config

Two smaller models stand beside the register's. They take it as given that a config is agreed.

`founding.py` gives each state to the real `Founding`. Any process may report to any other, timers have always run out, and a ticket that
was ever shown may arrive again. One ring is founded at most, all its founders vote, and no two processes take one id.

`choice.py` runs the real `next_config`, and the real choice of a peer's wish. Any peers get notice, at any moment; a fault is a crash,
a restart, a drain or a retirement. Each config has a caught-up majority and removes only whom it was asked to. It also checks progress:
from every state in which a majority is up and one member stays, four epochs grant every wish. If the leavers have no time to hand over, the
rest are still a majority when they have gone.

| Scene | States |
|---|---|
| Three are started on every node; four | 1,763; 521,844 |
| Three are started, and two are wiped | 776,039 |
| Without a ticket file: three with no ids; two of a roster of three | 6,371; 41,514 |
| Three voters, one fault; four, two faults; five, none | 5,773; 215,576; 68,115 |
| Two voters and a newcomer, three faults; three and one, one fault | 354,737; 178,267 |
| Three applicants, two of them on one seat, whose applications arrive at any later time | 352 |

None has a breach, and neither model found a flaw. Eight planted bugs are each found, among them a founder that takes any ticket, a leaver that keeps its vote, and a
late application. One more is a limit and no bug: operators with a ticket file each found two rings.

## What was wrong

Nothing in `Agreement`. The first two flaws were suspected while the model was being written; it confirms them, and they stay as planted bugs.

**An answer is not a registration.** Three voters, one lost disk:

1. Peer 0 agrees to a round that writes the best, from an asker that is no voter. Peer 0 loses its disk.
2. It recovers by hearing from everyone. Peer 2 agrees, which with peer 0 itself was a majority. Peer 1 only answers, twice, and never learns
   the new incarnation: a direct exchange did not carry it.
3. The old round reaches peer 1, which agrees. The best is committed, on peer 1 alone.
4. Peers 0 and 2 are a caught-up majority without it.

It was harmless while every asker was a voter, for the asker's own answer brought the value. Newcomers can be hubs. Now every voter must
agree in the first pass.

**A founder is a majority of one.** Its disk from the ring's first second, restored and cut off, caught up alone and answered that there was
no best. A sole voter now waits for the other members too.

**One join moved 41 shares.** The property tests of `Config` found this. A join makes every share smaller, so a segment of just under two
shares became too wide, and was spread over a long run of its neighbours. Segments are now evened out only when a peer leaves, or at three
shares. From 600 peers to 100 and back, one at a time:

| Peers leave | Shares moved by a removal: median, most | By a join | Largest load, in shares |
|---|---|---|---|
| At random | 1.0, 5.9 | 0.75, 1.1 | 1.7 |
| Along the ring, neighbour after neighbour | 53, 85 | 0.84, 1.5 | 2.2 |

The second row's removals are dear, and stay so. Consecutive ids of a roster are far apart, so draining a range of them is not that case.

## Two limits

**Two passes can be beaten without a majority.** With five voters, a best is on peers 0, 1 and 2, and peer 2 loses its disk. It hears from
peer 1 just after that has lost its own. Peer 1 recovers, peer 0 loses its disk and answers twice. Peer 0 recovers, peer 1 loses its disk
again and answers. That takes four lost disks during one recovery, none of whose own rounds has a quorum; three are not enough. So it is a majority's loss
[within one recovery](wrong-answers.md#what-a-fall-still-takes), though not at one instant. A test keeps the trace. All four must be snapshots of
whole disks: [other lost disks say so](wrong-answers.md#what-a-fall-still-takes), and the recovery then does not end.

**A superseded epoch never heals.** Former members do not catch up, so what they lose stays lost. We first counted a retired peer as a
lost disk only while its epoch lasted, and got a revival in 14 steps: the joint round's majority was a peer that had been retired unknown to
it, and one whose disk then rolled back. So a majority of any old epoch's voters, retired or restored from backups, can revive it among
themselves until they meet a later peer.
