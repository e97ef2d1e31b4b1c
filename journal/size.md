# Why the protocol did not shrink

## The problem

`peer/` had 6,750 lines in 0.2.0 and 11,131 at `ec17ae2`, and most wrong answers came from what had been added. The aim was under 10,000, by deleting
mechanisms and not by packing or moving them. **It is missed: `peer/` has 12,787 lines at `29ba642`,** and 59 kinds of request where it had 51.

| Folder | `ec17ae2` | `29ba642` | What went | What came |
|---|---|---|---|---|
| `search` | 1,933 | 1,787 | The vote on fitness | Sheltered groups, claims that silence grants, pruning |
| `archive` | 1,832 | 2,221 | Witnesses and nominations | The index, its poll, and the count of losses for `recover` |
| `change` | 686 | 1,035 | Admission and tenure | The ticket, `recover`, wishes, a standing order that survives hubs |
| `termination` | 990 | 1,199 | Quotas | Shares, and totals that outlive members |
| `membership` | 920 | 1,135 | | Sets that do not grow with former ids, tables that sync by difference |
| `quorum` | 849 | 977 | | The read committee |
| The rest | 3,921 | 4,433 | | A second copy of the history, leaving in waves, timeouts that follow loss |

## What I got wrong

The design review expected the index to save 330 lines, since a set that merges in any order needs no protocol. Merging it is indeed short. Saying how much of it is
*exact*, within 5 s, takes a poll that asks who holds the weights and whose outbox is late, so 357 lines became 590. Shares were to save 80 lines
over quotas and cost 140 more, because they must also be exact across a heal, a new hub and a late peer. Only the check of the evaluator came out as planned.

Each fix for a rare seed then added a few lines. One day of such fixes, with those for overload, added about 240.

## Cuts that I weighed, after reading all of it

None was built. The savings are estimates.

| Cut | Lines | What it would cost |
|---|---|---|
| The read committee | 90 | Twice the messages, and twice the latency of `best` |
| Claims that silence grants | 70 | An answer to every claim, in the part that costs most at 50 ms |
| The restart's poll of all peers, for direct questions to the likely holders | 40 | A stand-in holder from a partition may be anywhere, so a fresh copy could be missed (P2) |
| The copy of the best on every peer | 50 | Its weights would not outlive three holders, as they do in 0.2.0 |
| A start without a ticket | 30 | `POST /v1/start` of 0.2.0 would stop working, or found two rings |
| `frozenset` for sets of peers | 40 | Packed sets 24 times larger |
| One scheme for the copies of entries, islands, claims and history | Unknown | They differ in what is newer: a better score, a version vector, a longer tail, a larger file |

Together these are about 320 lines of the 2,787. The rest can only come from dropping features: elastic membership with `recover` is about 1,500 lines, and an exact
leaderboard about 1,000. Moving `status.py` and the SQL elsewhere would have shown 800 fewer and changed nothing. I kept the promises and missed the size.
