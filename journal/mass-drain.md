# A drain that collapsed the ring

## The problem

1,344 slept peers of 0.3.0 were calm on 12 machines, and used 2.3 of each machine's 8 cores. Then 336 were drained with one command. Within 40 s all cores were
full, and they still were after six minutes. Nobody had left, over 95% of the reads of the best failed, 877 tokens were replaced, and 4,600 times a peer was declared
down. 448 peers on one machine did not show it, and neither did the simulator.

## Showing it in the simulator

The simulator charged for each message, byte and commit. With those costs, 336 peers on 6 cores drained a quarter of the ring within 5 s. Yet those 5 s took the
simulator itself six times as long as a calm 5 s. The expensive messages were small: each made its receiver go through a table of all peers, and no cost per byte can see that.

So each peer was also charged for the CPU time that its own code took in the simulator, times three for the cold caches, the sockets and the evaluator of a real peer.
The factor was a guess, and was not changed: calm, the 1,344 simulated peers then use 26 to 29% of their 96 cores, where the real ones used 29%. Such a run does not replay
exactly, so it serves to find causes and is no test.

These runs are simulated in that way, on `dd16e14`, which has the protocol of 0.3.0. Each is a single run.

| Peers, and cores | Drained | What followed |
|---|---|---|
| 1,344 on 96 | 336 | The cores were full after 5 s. After 20 s nobody had left, none of the last 441 reads had an answer, 51 tokens had been replaced and 39 peers declared down. The run was ended there |
| 672 on 24 | 168 | The cores were full for all 89 s that followed. Nobody left, and hardly any read was answered after the first 10 s |

## What fed it

The feeds took turns, which is why the overload outlasted the first.

| Feed | Evidence | Fix |
|---|---|---|
| Each leaver sent its last counts to every peer, and each receiver summed its whole table again and built a reply that nobody wanted | 132,000 messages in the first 5 s at 1,344 peers. A third of all CPU over the 89 s at 672, with the tables that peers exchanged once the token was late | Counts are summed through a tree |
| A proposal was a whole config, in every quorum round and in every vote that differed. A peer that was ahead added its own config | From 40 s on, up to 220 MB in 5 s at 672 peers, where the calm ring sent 2 MB of rounds | Differences |
| A `get` whose holders were late polled the whole ring. Its guard needed two long lags in a row, and 14 peers on a core lag just about that long | 237,000 of 390,000 messages in 5 s at 1,344 peers, for 39 such requests a second | A hub asks all questions in one poll |
| Each hub that was slow to answer made its askers turn to another, and the hubs outbid each other | See [the growing fleet](#the-growing-fleet) | A hub says that it is at work |
| Late tokens were replaced, and late peers declared down | Both came in numbers only after 15 s, so they were effects first | Their causes above |

I had expected the hub of the news and the comparing of member tables to lead. News made up at most about a tenth of the messages, and the tables were never among the nine largest kinds.
Both grow with the product of the leavers and the ring, so they were fixed all the same.

## What was changed

Times are the best of nine for 2,000 members, on one warm core.

| Work of one peer | Before | After |
|---|---|---|
| Receiving a proposal that drains 1,000 peers | 66 KB | 0.6 KB; 5.8 KB if they are scattered, since segments are then evened out |
| Following that config | 9.1 ms | 5.6 ms, and 0.9 ms to apply the difference |
| Following a config that changes no member | 7.1 ms | 3.7 ms |
| Finding the segments that it holds, several times a second | 0.82 ms | 0.05 ms |
| Counting a second of downtime for 1,000 absent peers | 5.6 ms | 0.6 ms |
| Messages of the founder, or of the hub for each batch of news | 2,000 | 44 |

- **Differences** (`quorum/differences.py`). Whoever holds a proposal also holds the config before it, so Paxos itself can carry the difference. A peer keeps the last eight for
  those that are behind. Sending only a digest was not built: an acceptor must have the value on its disk before it votes, so that would add a fetch to every vote.
- **Member tables** are compared by the stamps of their rows, in the buckets that differ. During a wave every bucket differs, so buckets alone sent the whole table.
- **A wave is one epoch.** The hub waits until no new asker has come for 0.5 ms a member.
- **A join address** sends at most 10,000 rows a second, and refers further applicants to other members. A referral proves that a ring exists, so that applicant founds none.
- **Shared polls** (`rpc/shared_polls.py`). Refusing a `get` on a crowded peer would have been simpler, but in a calm ring every `get` of a dropped leader would still cost a poll of its own.

## After the fixes

These are single simulated runs, with the counts summed through a tree. The first two use measured time, as above. The third is the scenario `half-drains`, which uses the fixed costs and passes the checker.
Those costs gained 12 µs for a merged row and 9 µs for each member of a new config, which is about three times what they take on a warm core.

| Peers, and cores | Drained | All had left within | Busiest 5 s | Reads of the best that failed | Declared down; tokens replaced |
|---|---|---|---|---|---|
| 672 on 24, before the stagger below | 168 | 9 s | 81% of the cores | None | 0; 0 |
| 1,344 on 96 | 336 | 16 s | 50% | None | 0; 1 |
| 2,000 on 142 | 1,000 | 12.6 s, in two epochs | 24%, before the stagger | None of 2,132 at peers that stayed | 0; 0 |

In the third, no count was more than 2.7 s older than the fitness log. The fixes were not switched off one at a time, so what each gives by itself is known only from the tables of feeds and of changes above.
The fixed costs never showed the collapse, so `half-drains` guards the targets, and `tests/peer/test_waves.py` guards the single causes. `python -m studies.overload half-drains --measured` uses measured time.

**The first run of 2,000 had 3,677 verdicts that a peer was down.** Only 329 peers left at once, a little more than the 256 datagrams that a socket holds. I infer that the hub's socket dropped the other leavers' requests, and that they
then watched their neighbours exit. Askers now come a hundred at a time, and a peer that has left neither accuses nor is accused. With both changes there was no verdict. Some leavers still take 8 s longer than the first, which is not traced.

**Other waves.** A third of 672 peers on 16 cores lost power for 20 s, with measured time. Their return filled the cores for 20 s, during which most reads failed. All reads were answered again within 30 s, and nobody was declared down meanwhile.
So the failure detector's rules for late probes were left as they are.

**Cores that are full when calm** are still an open issue. `tests/known_issues/test_full_core.py` now passes with four seeds of five, and the start of hundreds of evaluators on one core still fails. Both call too few ranks exact, and neither is traced further.

## What the simulator costs

`half-drains` takes 18 minutes of CPU for 123 s, of which the checker takes 30 s, and 9.2 GB. The aim was 15 minutes, and half of its peers are gone for most of that time. A calm peer costs about 4.3 ms a simulated second, and the profile is flat.

| Tried | Result |
|---|---|
| Fewer runs of the collector in a large ring | From 9% to 3% of a start of 1,344 peers |
| Unsorted slots of time in place of the one heap (`317257d`) | 47.9 s against 46.9 s at 200 peers, and 17.8 s against 14.2 s on bare timers. Removed |
| Weights as sizes and hashes | Not built. At 200 peers, weights of 25 KB in place of 1 KB cost 17% more time and 81% more memory. Budgets and batches go by the length of a record, so it needs records whose weights lie elsewhere |

## The growing fleet

A fleet grew from 360 to 480 real peers on one machine, whose disk was saturated. None of 80 peers with 30 s of notice left, and 17 ids became members that no process had.

Slow disks alone show the first, with no cost for CPU: 36 simulated peers with syncs of 2 s, of which 7 get notice while 12 join. No epoch was decided for 155 s. The steps below were traced with the differences already in place.

1. A round took 5 to 10 s, and an asker waits 4 s for a hub. So the next hub began too, and so did the token's holder. Six proposers outbid each other, and each came back before the winner had ended its next round.
2. Each repeat of a round made a voter write the same state again, so its vote came later.
3. Each repeat of an application started a new call to the hub. The hub's silence passed for lost packets, so each call was sent 40 times: 16,000 messages a second.

A hub now answers within 1.5 s that it is still at work, and is silent only after it has failed. The token's holder asks the hub. Repeated rounds share one write, and a proposer that is outbid waits for as long
as its own rounds took. In `tests/peer/test_waves.py`, with syncs of 2.5 s, an epoch needed up to 14 promises and now needs one, and a disk wrote one state up to 43 times and now twice.
Making hubs wait for each other by the time of a sync was tried first, and by itself decided nothing in 54 s.

The 17 ids were not reproduced. The duel would explain them: a proposal that a few voters have accepted is completed by whoever wins at last, and its applicants may have been shut down by then. Such a member is
simply down, and `retire` or the standing order removes it. No protocol can rule that out, since an applicant may always die just before it is granted.

**What is left.** Leaving takes two epochs, of three or four synced rounds each. With syncs of 1 s, all 7 now leave in time. With syncs of 2 s an epoch takes 15 to 20 s, so 30 s of notice are still too short there. The peer then stays a member with its work saved, and says why. That was [fixed later](bugs/needless-syncs-of-a-leave-and-a-finish.md).

## The question for a cluster

Does the drain of 336 of 1,344 real peers complete without overload? One machine cannot hold that many. `python -m studies.mass_drain` asks it of 12 machines with 8 cores each.

It does. Both builds ran once on the same machines, 2 ms apart, with slept evaluations and about 60 reads of the best a second:

| | 0.3.0 | `20dc791` |
|---|---|---|
| Cores busy while calm | 28% | 35% |
| Cores busy after the command | 85% in the first 20 s, and 99 to 100% from 40 s until the run was ended after 3 minutes | 61% in the first 10 s, 48% in the next, and then 35% |
| Peers that left | None | All 336, within 12.4 s |
| Reads that failed after the command | 131 of 256, each client waiting for its last | None of 3,512 |
| Age of the count in `status` | Not worked out | At most 3.4 s |
| Time for which the others evaluated | Not worked out | 96% in the worst 10 s |

A calm peer now costs a quarter more CPU than in 0.3.0. That was not traced; the transport's acknowledgements and the census are the suspects.
