# A quiet peer

At 0.8 s an evaluation a peer sent 27 messages a second, against a goal of 10, and its loop took 12 ms of every second. Each part had its own timer and its own
packet. `python -m studies.quiet 600 --seconds 50` counts them in the simulator, under the standard churn and clients, with light weights.

| Messages a peer a second, 600 peers, one seed | Before | After | What changed |
|---|---|---|---|
| Pings | 3.1 | under 0.2 | A delta's reply is the ping. Every message carries a digest of the table of members, so nobody pings to compare it |
| Deltas | 3.0 | 2.0 | One holder a second, in turn, and not three every 2 s |
| Claims | 2.9 | 1.9 | Silence grants a claim that can wait |
| Notices to replicas | 1.4 | 0.3 | After 12 grants or 10 s |
| Heartbeat | 0.6 | 0 | It rides on the poll of the leaders |
| That poll, and its outcome | 2.6 | 2.7 | |
| Quorum rounds | 10.7 | 6.0 | None for a heartbeat unless a peer differs. The rest are [reads of the best](read-committee.md) |
| All | 27.4 | **15.8** | |
| Evaluated twice | 0.003% | 0.003% | |
| A killed process found out; a silent machine | 0.71; 2.46 s | 0.62; 2.11 s | |

"Before" is "Add Ray at its best as a benchmark", which had no committee for reads yet. The goal of 10 is missed: it is met only without the rounds for reads. A calm ring of 16
without clients sends under 8. With 2,000 peers and the same clients, an earlier commit sent 14.2 messages and 9.0 KB a second, against 15.9 and 9.5 KB with 600.

## Deltas in turn

Skipping the ping whenever a delta had been answered would have tested each peer only every 2 s. So holders take turns by the wall clock: in any second, exactly
one of a peer's three predecessors calls it. That sends a third fewer deltas, and the freshest copy is 1 s old and not 2. With two holders gone it is 3 s old.
A delta that is not answered in 0.5 s counts as the first failed ping.

A holder used to wait 0.3 s so that a delta could share its next sync. Its own commits now fall just before the deltas arrive, so the wait only cost wake-ups.

## Claims

About 7% of claims are refused, so most replies said nothing. A claim now goes in a notice if the queue is long enough to wait a batch, with one datagram for each
owner and no timer. A lost notice or refusal is a repeat, and silence cannot show loss. So each refusal makes the next two claims ask for an answer, and one lost answer
makes the next hundred do so. Where nothing is refused, nothing can be repeated; where much is, as in a finite space, every claim is answered. We first took the loss from
all calls, but pings to peers that were still starting then kept a quarter of a calm ring's claims answered. Then the claims
that time out as a ring starts did the same for 80 s, so those are not counted.

We also first passed grants to the replicas every 10 s. At 50 ms a crash then voided 200 of them, and a test of a finite space made 1,677 evaluations for 1,500 structures.
Dropping those notices altogether would be worse still.

## Loss

Under 40% loss each claim that timed out started a check of its owner: 59 pings a second beside 91 claims, in a simulated ring of 32 at 50 ms. A peer is now doubted
only after more timeouts in a row than the measured loss explains, which left 3 pings, and 166 messages of 240. With the simulator's model of the CPU, 94% of 16 cores
evaluate under that loss, before and after. Six real peers, on a machine that was too busy to judge goodput, spent 4.6 ms an evaluation under it, against 6.1 ms
(one run each, with other work's gains included). That leaves at most 91.5% of a core.

## The CPU

Twelve real peers, slept, on a busy machine, three runs side by side:

| | Messages a second | Wake-ups a second | The loop, ms an evaluation |
|---|---|---|---|
| 0.8 s, before | 16 | 20 to 24 | 9.9, 9.7, 11.2 |
| After | 7 to 8 | 15 to 17 | 7.1, 7.3, 7.4 |
| 50 ms, before | 59 to 61 | 36 to 47 | 1.44, 1.71, 1.35 |
| After | 33 to 41 | 30 to 49 | 1.18, 1.77, 1.11 |

We had expected half the messages to halve the loop's time, and the first measurement gave 7 to 13%. Messages that arrive on a tick were already cheap. One real hot spot
was the answer to a poll, which looked at all 1,000 leaders and now looks at those that the peer holds. What is left is flat: of 8.3 ms a second, a third is outside any
task or handler, and no task or kind of message takes over 0.8 ms. A message costs about 0.1 ms to send and 0.15 to take in, on a cold cache.

## The token still carries every row

A token of constant size was a goal, and is not built. Every row changes in every lap, so sending differences saves only the fields that stay, and costs a call for each
row to put them back. A lap takes 10 ms a peer, so a peer handles 100 rows a second, or 6.3 KB, in a ring of any size. That is about a tenth of its bytes with real weights.
Taking the rows off the token would need another way to settle claims and to tell a restarted peer what it has lost. The price of keeping them is age: at 2,000 peers
the counts are up to 20 s old.

A lap of a small ring now takes up to 3 s. The first status after the finish then lacked the last evaluations, so the token makes two fast laps once all are done.
