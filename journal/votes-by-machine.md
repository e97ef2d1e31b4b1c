# No machine has half of the votes

**Problem.** A model tried 0.5.0 as a user would. `run --listen` gave its laptop a peer for each core, and so four of eight votes. Stopping the laptop broke `best`, and the four other machines could not retire it. Machines that are wide enough for several peers make that common.

**Rule.** Once three machines vote, each has at most one vote fewer than all the others together. Its other peers are *observers*: members that evaluate, hold copies and are awaited at the finish, but do not vote.

| Peers on each machine | Votes |
|---|---|
| 4, 1 | 4, 1 |
| 4, 1, 1 | 1, 1, 1 |
| 4, 3, 1 | 3, 3, 1 |
| 4, 1, 1, 1, 1 | 3, 1, 1, 1, 1 |
| 3, 3, 1 | 3, 3, 1 |

`next_config` applies it, so it is an ordinary change of voters, by joint consensus. An observer is a member without a vote whose machine is at its limit. Its wish for a vote stays in its row, so it gets one as soon as the limit rises. A machine keeps its present voters, since a crash must change no config. Votes are taken away only if most of those that remain have caught up.

Retiring and finishing also need most *members*, so that a few old voters cannot give up a crowd of newcomers. Observers are left out of that count. Otherwise the laptop would be needed after all. That needs [a record in the config](bugs/dead-wide-machine-cannot-be-retired.md).

**What it costs.** With 4, 1 and 1, the laptop alone was a majority, and could retire both others. Now it needs `recover` if both go.

**Options.**

| Option | Why not |
|---|---|
| One vote for each machine | It outlasts more: with 4, 1, 1, 1, 1 any two machines may fail, where the rule above outlasts the laptop or any two others. But it changes every ring with several peers on a machine, and the death of one process would cost a machine its whole say. It was not built |
| Weighted votes | Every count of a quorum, a committee or a lost disk would change |
| One peer for `run --listen` | A run that has begun keeps its peers, and wide machines need several |
| Found the ring with observers, to spare an epoch | A founder is told by its vote, and only a founder looks for the islands of an earlier ring. An observer would have reported a first start (P2) |

**Checks.** 119 random scenarios of 5 to 10 peers had one machine with at least half of them. One failed, on a count of lost entries, and fails alike without this rule.

The epoch that takes the votes away blinded a checker, which skipped its test of shares after any change of members. Two planted bugs showed that. It now skips only after a change that moves copies. The same epoch also evened out the segments, which it no longer does.
