# Generations

## The problem

`recover` decides a config without the absent voters, so a run can have several histories. Of two configs the later epoch won, and a `recover` from restarted peers skipped
100,000 epochs. That [left two cases](bugs/late-backup-stops-a-recovered-ring.md#what-the-skip-left) in which a dead disk replaced a working ring's rules and members.
The losing side also kept all that it knew by peers' ids, which [gave wrong counts](bugs/late-disk-hides-a-newcomers-progress.md) where both sides had given out one id.

## Which generation wins

Two needs pull apart. A ring that an operator has recovered must beat any dead disk. A majority that was only cut off, and went on changing its rules, should beat a few peers that were recovered by mistake.

| Option | Verdict |
|---|---|
| Count the recoveries, and let the higher count win | Not built. It is the skip at every `recover`, which failed 11 tests of mistaken recoveries. Two recoveries from different backups also get the same count. |
| Number them in a file beside the run file, like the start's ticket | Not built. It orders those two, but only if both commands ran from one folder that outlived the disaster, and not over HTTP. It also makes every mistake win. |
| The wall clock | Not built. One wrong clock would win for good. |
| A working ring ignores other generations, and their peers step back to its lower epoch | Not built. The register, the polls and the clients all rely on epochs that only rise. |
| **Follow only a generation that shows a majority. Overtake one that cannot** | Chosen. |

No order of configs alone can meet both needs: a dead disk and a member of a live majority hold the very same bytes. They differ only in whether a quorum answers, so the peer asks.
Epochs still decide among the generations that pass that test, and a ring that meets a dead, later epoch simply decides a later one. Every merge therefore stays as it was.
`peer/consensus/generations.py` has the rules and the argument.

We first feared that two live sides could each lose their majority to the other, when a confirmation fails by chance and both overtake. We drafted a rule that let a peer return
to a generation that it had just left. That would have let a second late disk pull the first one back out. It is also needless: the latest config that was ever confirmed always keeps its majority.

At first a peer followed any config that descended from its own. A majority that had changed nothing since a mistaken `recover` then followed that side even after it had died, and stopped.
So a ring that works asks for proof in that case too.

A disk that was a ring of one after an earlier `recover` is a majority by itself. It loses only because a ring that has wholly restarted listens for 3.5 s before it votes,
and now also waits while it hears a generation that has a majority. If it hears nobody in that time, there are two live rings, as after a mistaken `recover`.

## Ids

| Option | Verdict |
|---|---|
| Each generation draws a random block of ids | Not built. There are a million ids, which users type, so blocks would collide too often and read badly. |
| Each row of counts names the grant of its id | [Tried before](bugs/late-disk-hides-a-newcomers-progress.md). It mends one table, and each new table would need it again. |
| **Generations drop each other's messages, and a peer that crosses over starts a new node** | Chosen. Nothing in memory survives, whatever tables there are. On disk only the counts are deleted: member rows name their grant, and islands and history merge by random sessions. |

A peer that crosses over loses the evaluations under way, as it does when it gets a new id. Each message is 1 byte longer, or 5 after a `recover`.

## Checks

Five simulated tests in `tests/peer/test_late_disks.py` fail without the change. One of them found a further case: a `stop` that only the late disk knew of ended the recovered run.
Of 109 random scenarios with a `recover` and at most 12 peers (`--elastic`, seeds 5000 to 5999), none failed. Those seldom make two histories meet, so we generated 160 in which they always do, with joins and changes on both sides.
Five failed. In one, an applicant crossed over without logging `forked`, since it had not synced its config. In four, the checker did not know that a crossing is a restart. With both mended, none of 370 failed.

`tests/agreement/generations.py` enumerates recoveries, changes and meetings with the real moves and configs. It takes Paxos as given, and leaves out joins.

| Peers | Recoveries, changes, overtakes | States |
|---|---|---|
| 3 | 2, 1, 1 | 9,361 |
| 3 | 1, 2, 3 | 6,093 |
| 3 | 3, 2, 2 | 1,419,152 |
| 4 | 2, 1, 2 | 648,617 |

None has a breach. It finds each of four planted bugs, one of which is the old rule.
