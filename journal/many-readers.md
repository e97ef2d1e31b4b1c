# Many readers, and lost packets

## The collapse

At 10,000 reads a second on 64 peers of 8 cores, a quarter timed out. Zipf sends the busiest peer 2,100 a second. `python -m studies.speed.hot_peer` shows it with one peer:

1. Clients had a fifth of one core, however wide the peer. That is about 500 reads a second.
2. A client that is kept waiting opens another connection, so the table of 400 filled.
3. A full table closed every connection after one answer, to make room. Each read then cost a TLS handshake, 2 ms here, and the queue for those grew past the clients' timeout.

| Change | Why |
|---|---|
| The shares follow the cores, up to 70% and 25% of the one loop | A wide peer has the cores to spare |
| A full table gives up only as many places as the door can fill | Those inside go on at full speed |
| A connection that has waited 2 s is closed before its handshake | It is the only refusal that is cheaper than an answer. The kernel says how long it has waited |
| A `get` of a leader is answered from memory for 30 s, unless one of its nearest peers changes or restarts, or its label in the index changes | It was six messages. Only `holders` can be out of date |

`best` and `top` are not cached, so P4 and P8 are as strict as before.

A ring of 4, slept, on a machine with nothing else: three alternating runs of `hot_peer 100 500 2100 2100 5000 2100 --for-s 4`. "Before" is the commit "Add a study of one peer under many reads".

| Reads a second at one peer | Answered before | After | `best` after: median; p99, ms |
|---|---|---|---|
| 500 | 100% | 100% | 8.4 to 9.3; 25 to 34 |
| 2,100, while the clients open their connections | 27 to 33% | 100% | 18 to 40; 3,800 to 5,100 |
| 2,100 | 27 to 32% | 99.9 to 100% | 11 to 26; 46 to 64 |
| 5,000 | 12 to 14% | 46 to 55% | 156 to 182; over 8,000 |
| 2,100 again | 28 to 31% | 98 to 100% | 19 to 82; 75 to 238 |

Three later runs (`15314db`) shared the machine with four crowded rings and a flood. At 2,100 a second they answered 79%, 93% and 99.8% while connections opened, and 90%, 99% and 100% after, against 25 to 30% before.
So that rate is at the edge of one loop. The floods of `tests.web.flood` cost about as before, but 300 scrapers now stall the loop for up to 0.8 s, not 0.25.

The whole ring, slept, with 64 peers of 8 and their clients on 32 cores of four virtual machines, and 8 crashes in 40 s (`kestrel-wide+busy+light+reads:40`): 98.9% of 9,400 reads a second were
answered, with no breach, where 74% had been. The median `best` took 34 ms and the p99 2.1 s, but the clients' own processes were 80 to 90% busy. The reads cost the peers 8.3 cores, which would be 1.6 points of 512, against
a target of 1. That was before finds were remembered across other peers' crashes.

**What limits it.** The profile is flat. At the busy peer a read costs 0.4 ms: about a fifth each for aiohttp, for our gate and budget, and for the socket and TLS, and the rest for the ring. At a quiet
peer every read is a round trip to the hub, in cold code. A second, lean path for repeated requests might save a third, but it would be a second copy of the gate. It was not built.

## The median of 21 ms was not the scheduler

We believed that peers waited for cores that were evaluating. A UDP echo that burns 0.3 ms, between two virtual machines with a spinning process on every core, twice about 500 round trips each:

| The spinning processes | Median, ms | p99, ms |
|---|---|---|
| None | 2.4 | 3.6, 4.0 |
| Nice 10, as evaluators are | 1.8 | 8.4, 9.6 |
| Nice 19 | 1.6 | 8.3, 9.0 |
| `SCHED_IDLE` | 1.9 | 9.2, 9.8 |
| Nice 10, with slices of 10 ms; 100 ms | 1.8; 1.7 | 8.4, 8.9; 14, 24 |
| Nice 10, and slices of 0.1 ms for the echo | 1.8 | 6.4, 8.4 |

Nothing helps, and idle cores are slower. So the priority stays. The logs of the 512 peers had the answer: 64 machines that each make 1.5 requests a second seldom have a connection open to the peer that they draw.
`python -m studies.speed.reads` now splits the waits so. From 20 of those machines:

| Median, ms | On a new connection, 6 reads in 10 | On an open one |
|---|---|---|
| `get`, two round trips | 21.6 | 7.7 |
| `best`, three | 27.6 | 12.1 |

With 32 peers on four machines, where connections stay open, `best` has a median of 9.8 ms and a p99 of 34; on one machine, 3.3 ms. Skipping the hub would save one round trip of the three, but at 10,000 reads
a second each member of the committee would be asked 6,000 times a second.

## Lost packets

With 40% of the packets lost and 100 reads a second, 32 burnt peers evaluated on 81% of their cores. The evaluators never lacked work: the peers took the time, with 370 messages a second each instead of 38.
In the simulator, half of those were quorum rounds. The committee's one try always failed, so the hub polled; that took longer than the hedge of 0.1 s, so every reader asked a second hub and then polled by itself.
`top` did the same with the leaders, and each write went to a dozen spare holders.

Now the measured loss lengthens hedges and the spacing of shared rounds. A hub is asked again before another is, since a retry starts no more work. The committee is skipped, and `top` waits for the next heartbeat.
Simulated, the messages fell from 585 a second to 181, of which 92 are claims, and the median `top` from 3.1 s to 0.7. `best` rose from 0.55 s to 0.73.

| 32 peers, burnt, 50 ms, four virtual machines; one run each | Cores that evaluate before the loss | During it | Before the change |
|---|---|---|---|
| `kestrel-fast+calm`, 5 requests a second | 95% | **90.7%** | |
| `studies/overload/loss.toml`, 40 a second | 91% | 88.0% | 88%, on other machines |
| `kestrel-fast+calm+busy`, 100 a second | 95% | 86.8% | 81.4% |

What is left is mostly claims, each of which takes 2.8 tries. Sending a notice three times and letting silence grant it would lose a quarter of the refusals, and 3 points to repeats. After the loss ends, copying what TCP had held back
takes the cores to 77% for 6 s. In the second run a page counted a live peer as unreachable, 46 s after the loss; we guess that its TCP connection was still slow. A page now waits all four waves for such a peer.

## A crowd could end the peer

The outside check found it. When a connection is evicted just as uvloop takes it over, uvloop closes the transport, tells nobody, and still says that it is not closing. A later resume raised in a callback, which ends a peer.
The first fix reported the loss itself, and passed a test without TLS. With TLS, the parser's close wrote a farewell to the closed handle; that raised too, and stopped the door. The transport is now dropped before the parser is told.

## Polls that kept a crowded ring slow

In `python -m blackbox crowded-reads`, 32 peers share one core, which is 78% busy when calm. After the overload, too few ranks were exact for up to 33 s. Counting requests by kind showed 5 polls of the leaders a second where one in two seconds
is usual: heartbeats were late, so each `top` asked for a poll, which kept them late. Now a peer whose slack is over 0.2 s asks for none, and the hub spaces its reads of the best by half its slack.

With a core to itself, the scenario passed 12 runs of 12 (`15314db`), and 6 of 8 before. On a machine that is itself overloaded it still fails.

## A record that `top` lacked

The outside check had found lists that were called exact without a record of 5 to 6.1 s ago, which was being evaluated again. Since then only *wild* records are held for that, and its problem has none. But for those the hole
was as long as two evaluations. P4 forbids showing such a record, so the evaluator's check now tells the peer, and no rank is exact meanwhile. The price is that a wrong machine which cannot finish its check keeps `exact_to` at 0.
