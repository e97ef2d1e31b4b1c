# The checker asked a stand-in for exact ranks

**Found by** a campaign, in 2 of 2,000 random scenarios with changing members.

**How it showed.** Newcomers in a calm ring called no rank exact, where the checker wanted two.

**Cause.** The checker was wrong. In both runs every member was lost with its disk, and `recover` let a newcomer stand in. Such a ring [calls no rank exact](stand-in-calls-a-list-exact-after-every-disk-is-lost.md) until its leaderboard is full again. The checker allowed that only if a leader had in fact been lost. Here the evaluations were so slow that none had yet been found, which the newcomer cannot know: it sees the same whether the lost members had leaders or not.

**Fix.** The checker demands no exact rank if a stand-in began before any result had its copies, until `archive.size` results have had theirs. Ranks that a peer does call exact are checked as before.

**Test.** `elastic-993982990815` and `elastic-993982991856` in `tests/proving/sim/regressions`.
