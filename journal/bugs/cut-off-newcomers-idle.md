# Newcomers that were cut off as they joined evaluated nothing for up to 16 s

**Found by** the checker, in `kestrel-elastic` on 600 real peers (`e05c973`). A model that tested the documented limits could not show it on `ec17ae2` with up to 32.

**How it showed.** Four newcomers were cut off within a second of joining, and idled for 13 to 16 s, which breaches P7.

**Cause.** Other peers voted on a newcomer's first result, and it waited for each unreachable voter in turn. Its later results queued behind that one and counted against the look-ahead, so a few cheap founders stopped the breeder.
It takes a cut between the join and the vote, and no large ring: on `e05c973` the simulator shows it with 24 peers, for 12 to 16 s in each of 3 seeds.

**Fix.** It went with [the vote](../one-fitness.md#the-vote-and-why-it-went). A machine now passes its check before it asks for an id, and a member's results wait for no other peer.

**Test.** `tests/proving/sim/regressions/newcomers-cut-off-as-they-join.toml`, which fails on `e05c973`. These larger runs kept P7:

| Run | Commit | Newcomers on the smaller side |
|---|---|---|
| Simulated: 200 join 400 under churn, and a quarter are cut off meanwhile | `4d32dd1` | No breach of any promise |
| 30 join 70 real peers on 6 cores, slept, and are cut off meanwhile | `9ae70ad` | Four joined from 2.3 s before the cut to 0.3 s after. None idled over 1.4 s, and nothing was breached |
| The same on 5 cores, beside other jobs at a load of 10 a core | `4d32dd1` | Three joined 2 to 2.5 s before the cut. None idled over 3.4 s. The finish was late, and live peers were declared down |
