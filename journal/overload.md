# Overload that feeds itself

## The problem

On real processes, 0.2.0 did not come back from some brief triggers: a launch of 480 peers on 14 cores, a quarter of a ring
returning at once, a one-way partition under many reads. The simulator passed all three, because work took no time in it.

## A cost for work

With `machines.cores` set, processes take turns on shared cores in slices of 4 ms, and pay for what they do (`sim/cpu.py`).
The costs were first guesses. They were checked against drills of 48 peers at 0.8 s an evaluation, slept, and not changed:

| CPU of a peer, ms a second | Real | Simulated |
|---|---|---|
| No clients (14 messages a second in both) | 5.2 | 5.0 |
| 300 reads a second (58 messages in both) | 15.1 | 16.5 |

Two points do not fix six constants. The model is good for finding feedback, not for predicting the load at which it begins.
Its first version kept clients and datagrams in one queue, so a busy peer dropped heartbeats that a real socket would have kept.

## What fed it

Counting messages by kind showed a different loop in each case. All figures here are simulated.

| Case | What filled the cores | Why |
|---|---|---|
| 140 peers launched on one core | Pings, then `PingFor`, then pulses; 254 tokens; nobody voting after 60 s | A reply that came after 0.35 s was thrown away. Each timeout began a check of 5 pings and 4 witnesses. An unanswered heartbeat widened fourfold with no pause. Every peer whose timer ran out made a token, and each token broadcast and polled. |
| 40 peers, 200 reads a second, cut one way for 4 s | `WhoHolds`, `Describe`, ballots; 2% of reads answered from then on | A `get` that missed its 0.12 s polled the ring. So did every caller of a slow hub. Rounds began every 0.125 s and lasted 4 s. |
| 19 of 64 return empty | All of the above, and `Offer` | All 19 said `lost` by the clock. Holders that were only slow got stand-ins. |
| 40% loss, 48 peers | 480 false accusations in 40 s | Five pings in a row fail one time in nine. |

## What was chosen

**Timeouts follow measurements** (`rpc/health.py`). A request carries its caller's clock and the reply echoes it, plus the time
that the handler took. So a reply that is too late for its call still gives a round trip, and those are the ones that matter.
Four times the larger of the median round trip and the loop's own lag is added to every timeout, when it expires.

| Option | Why not |
|---|---|
| Multiply timeouts, as Lifeguard does | Not built. A factor that rescues a wait of 0.12 s stretches one of 6 s beyond P6. |
| A round trip for each peer, as TCP keeps | Not built. A starved peer would earn ever longer timeouts, and stay an owner and a holder. The median over peers asks whether *everyone* is slow. |

**Work that was O(N) for each of N peers is now done once or in part.** A peer that misses pulses asks a few peers before it
on the ring, and makes a token only if none takes that on. It defers only to a peer that has seen as high a token, or a new
one could be born already outranked. Callers of a slow hub ask the next two and, above 32 peers, never poll themselves. Tables are
compared in 32 buckets. Shared rounds are spaced by half the age of the oldest that still runs. No token is made before the run starts.

**Shedding** acts on a standing lag of 50 ms. **A restart** with nothing waits up to 60 s for likely holders that are believed
alive, so the failure detector ends the wait and not the clock.

## Which part matters

Each was switched off in turn, with the rest in place.

| | `crowded-launch` | `crowded-reads`, answered | 1,200 reads a second, far over capacity |
|---|---|---|---|
| All | starts | 98% | 44% answered; the run finishes |
| No shedding | starts | 99% | 44% answered; it does not finish in time |
| No slack | never starts | 17% | not run |
| Neither | never starts | 17% | not run |

I expected the structural changes and shedding to be the cure. They are not enough: without the slack the ring still collapses.
Shedding earns its place only under a load that the ring could never bear. With the slack in the calls, but reads
still on fixed deadlines and free to poll, a ring of 70 went on answering 1% of them: one unguarded fall-back keeps the loop alive.

## On real processes

`studies/overload/drill.sh`, with a slept cost. The full-size runs had a 32-core machine to themselves, two drills at a time on 14 cores
each, with weights of 2 KB. The others are single runs on 6 cores of a machine that was busy with other work.

| Case | 0.2.0 | Now |
|---|---|---|
| 480 empty peers launched on 14 cores, three runs | No figures: the harness had not ended after 150 s | All vote within 50 s, of which booting takes 30 to 40 s. One or two tokens; 84, 0 and 0 false accusations. |
| 200 launched on 6 cores | Not started after 120 s; 2 peers ever voted | All vote within 20 s; one token |
| 140 peers, 1,000 reads a second, cut one way for 8 s, three runs | No figures, as above | 61 to 77% answered in the 10 s with the cut, at least 97% in the next, then all. A time limit cut the audits short. |
| 100 peers, 600 reads a second, on 6 cores | 2% answered after the heal; the run never finished | Finished, but shed up to a quarter of the reads in later bursts, which the checker counts as a breach |
| 30 of 120 return at once, on 6 cores | Recovered within 20 s; 81 MB of disk a peer | Recovered within 10 s; 62 MB |

### Across machines

All four cases then ran to the end of their audits, on each of three commits. The manual has the last.

| Case | Before epochs | With epochs | With the fixes below |
|---|---|---|---|
| 119 of 480 return | Normal within 20 s; 1 `lost` | The same | The same |
| 140 peers, many reads, cut one way | 74% answered in the worst 10 s, then all | 73% | 73% |
| 40% real loss, 32 peers: cores evaluating before, and during | 94.8%, 89.2% | 94.4%, 88.2% | 92.3%, 88.0% |
| 480 launched on 14 cores | Booted in 40 s; all vote within 50 s | All vote within 60 s, but **91 said `lost`** | Two runs: none `lost`; booted in 60 and 70 s; reads shed for about 30 s after the start, a breach |

The last column ran on other machines. Whether they or the code made booting slower is not known.

- **A start gave stragglers a fixed 5 s.** A peer that had not caught up by then could not know that it had no past. The start now waits for
  as long as more keep catching up. The checker had passed the run, since `lost` is never a wrong answer where no copy exists.
- **Loss.** The fall to 68% of 0.2.0 is gone, but 90% is missed. The evaluator hardly waits: the core goes to three times as many messages, and to the
  kernel and the tunnel. The drill's own `bad_network` drops whole messages above the sockets, and so hides that TCP stalls: deltas fell from 190 to 4 KB/s.
  In two runs a verification that was stuck in TCP also idled an evaluator for 6 to 12 s.
- **Sending a lost claim again** was expected to halve the claims. Simulated on 16 peers it did not (48 against 51 a second), but pings fell from 24 to 14 and
  repeats from 37 to 4. It is kept for the repeats. On real machines it made no measurable difference to the cores.
- **A pause was taken for load.** After 5 of 8 peers were stopped for 8 s, reads stayed slow for 15 s. A round that spanned the pause spaced the next by half
  its age, even once it had ended, and a poll kept the 4 s of slack from the moment of waking. Both now look again. Simulated, the slowest read after waking fell from 4 s to 0.2 s.
- **P8 in the small run of many reads** was flagged again, just after a submitted record had waited over 1.5 s for other peers to evaluate it. The ring said truly that fewer ranks were
  exact. The checker now excuses the ranks from such a result down, and no others. The breach of `progress` did not recur there, but its kind did in the last launch:
  the checker allows a refusal for 10 s after the last boot, and does not know that the cores are still full.
- **The checker missed the worst collapse.** With fixed timeouts and epochs, nobody in `crowded-launch` votes or is accused, so there was no late event to flag. It now flags a missing vote.
- **The first results were the last cause in the launch.** On `fb0d214` all 480 voted at once and none said `lost`, but for 25 s most reads of the top timed out. With no floor yet
  every result was a leader, so 9,000 were copied and 3,400 archived for a leaderboard of 100, and the polls that would have raised the floor waited behind them. A peer now sends only twice its
  share until there is a floor. Simulated with 140 peers on 2 cores, that took the results copied from 2,248 to 1,091, and those archived from 1,871 to 210.
  On `b69b13e` the real launch then copied 2,600 results in 9 s, and passed. It is one run, on other machines that booted 20 s sooner, so its clients began after that burst and not in it.
- **The checker's hang** reproduced on these logs. It worked out every repair of every leader for every `top`, and walked the ring at each step. It now stops at the first holder that will do.

## The finish on a full core

With 48 simulated peers on one slow core (`tests/known_issues/test_full_core.py`), a stopped run finished far later than in 0.5.0, or never. Counting messages by kind, and listing every poll with its caller, showed four causes:

- **The link was measured by the whole zone.** On a full core a probe is always late, so it was repeated, and each time all 48 prepared and sent padding: a fifth of all messages. This was the regression. A crowded peer now puts off measuring for leaders for up to 2 minutes, and joins another's round only if it has admitted something. A submit is measured for as before.
- **Rounds piled up.** A round took 10 s and the token moved on every 3 s, so up to 25 polls ran at once. This was in 0.5.0 too. A crowded holder now leaves its quorum rounds to a hub, which holds one at a time (`Duty`).
- **Hubs worked for callers that had gone.** A caller waited 9 s for a round of 12, and then asked the next hub. It now waits three timeouts. Each peer also suspected other peers, so four served as one hub.
- **Late writes passed for slow disks,** whose remedy is more rounds.

| Each row adds to the one above | Seeds | From the stop to the finish, mean | Never finished | Evaluations a second |
|---|---|---|---|---|
| 0.5.0 | 8 | 39 s | 0 | 19.5 |
| Before | 8 | 91 s | 3 | 12.4 |
| One round at a time | 8 | 61 s | 2 | 12.3 |
| Callers wait for the hub | 8 | 63 s | 0 | 12.7 |
| The link is not measured for leaders | 8 | 48 s | 0 | 16.8 |
| Fewer questions about slowness | 8 | 37 s | 0 | 18.0 |
| The link is only put off | 16 | 44 s | 0 | 17.8 |
| All agree on the hubs | 16 | 43 s | 0 | 18.0 |
| No slow disks | 16 | 40 s | 0 | 18.0 |
| The same, on later code | 16 | 43 s | 0 | 18.0 |

One seed varies by 10 s, so the last five rows do not differ for sure. Keeping the token until its rounds have ended was rejected by arithmetic: the holder has a 48th of the core, and one heartbeat takes it 3 s.
Spacing an idle peer's deltas by the slack gained 1 s, and was removed.

**What is left.** The finish comes over 32 s after the stop on 6 seeds of 16, against 2 of 8 in 0.5.0. The core stays full after the stop, and peers that came back empty take up to 40 s to restore, which the finish must await.
