# Counts go through a tree, and the token stays small

## The problem

The token carried every peer's row of progress, 237 KB at 2,000 peers. On 2,016 real peers a lap took about 100 s, and `status` showed 128
evaluations when there were 120,000. Each leaver sent its row to everyone, and each receiver then summed all rows again. In a simulated
drain of 168 peers that took 27% of all CPU. Because the token needed a stream, it had also grown bare copies, mute peers and void tokens.

The table served more than `status`. Budgets need the counts of peers that are down, a config credits those that it removes, a restart
asks what its peer last reported, and a claim's owner waits for its breeder's row.

## Designs weighed

Only the last was built.

| Design | Verdict |
|---|---|
| Sum the live peers in an ordinary poll | A peer that is down drops out of the count |
| Keep each row on three successors | With half the ring down, an eighth of the absent have no keeper left |
| Send everyone a slice of the rows at each heartbeat | Every peer still keeps and saves all rows |
| **Keep each row in a group of 16 to 32, and sum the groups** | A ring of up to 32 keeps its whole table, as before |

Groups go by a hash of the id, so a machine or a zone takes only a part of each. The token's holder asks one relay in each group, and
publishes the sums through the same relays (`peer/termination/census.py`). The hub that shares out a budget, the peer that proposes a
removal and `GET /v1/ring` fetch the rows that they need. Each census also says how far the claims of four groups are settled.

## What it gave

Simulated, with a fourteenth of a core for each peer and evaluations of 0.8 s. Twenty peers were sampled over the last 5 s of a run of 25 s.
The lag is the time since the ring had really made as many evaluations as a peer showed. Results wait up to 1 s for their peer, so it can
exceed the age that `status` states. The traffic is that of the token and the counts.

| | 1,008 peers, before | 1,008, after | 140, after |
|---|---|---|---|
| Lag, median and worst | 11.4 and 16.3 s | 1.2 and 2.4 s | 1.1 and 1.9 s |
| Evaluations since the best improved, shown and true | 7,202 and 17,179 | 15,969 and 16,191 | 1,684 and 2,172 |
| Bytes a peer a second | 7,100 | 4,200 | 2,300 |
| Messages a peer a second | 0.2 | 2.1 | 1.8 |
| From the last done report to the finish | 1.8 s | 1.8 s | 1.3 s |

The bytes follow the size of a group, which is 17 at 140 peers and 31 at 1,008, and about 20 bytes for each group's sum. Done reports
already went through the register, so the finish is no quicker. At 2,000 simulated peers of which half drain (the scenario `half-drains`),
counts were at most 2.9 s old, and the finish came 2.0 s after the last done report.

## What failed

- **A token with nothing on it.** The next holder did not know that the best had been committed, and held a quorum round at every
  heartbeat. The token keeps that one score, and a holder whose round ends later sends it on.
- **Fetching the leavers' rows once, before a change.** A peer that wished to go during the fetch was credited with an earlier row: 727
  evaluations for 730. It is now left to the next change.
- **A census at every heartbeat in every ring.** A calm peer of 16 sent 8.0 to 8.8 messages a second, against a limit of 8. The token now
  makes one hop for each heartbeat, and rings of 9 to 32 leave out every other census.
- **Replacing a late token by rank** (commit `e93b7db`). On full cores each peer waited 0.5 s for every live peer before it. That cut the
  new tokens in a test of 24 peers from 22 to at most 4, but a peer that was cut off then had none for 36 s, against the 20 s of P6. A crowded
  peer now waits up to 10 s for an answer from those before it. The cut-off peer has its token in 14 s.
- **Reading each peer's rate at the census.** All peers were then read at the same point between two batches of results, and the ring's rate
  was up to 10% low. Reading it on the tick was no better. It is now timed by the batches themselves, and was within 4%.

## A calm peer's messages

With the census, a calm peer of 16 exceeded its 8 messages a second on three of nine seeds. Each row adds one change (simulated).

| | Mean | Worst |
|---|---|---|
| Before | 7.82 | 8.86 |
| In a ring of one group, the request for rows and the rows ride on the heartbeat's poll | 7.27 | 7.93 |
| Passing grants on begins their 10 s again. Those messages fell from 0.34 to 0.25, which the noise of the total hides | 7.32 | 7.94 |
| A peer that copies the best tries a usual holder before it asks who has it | 7.00 | 7.88 |

With 5% of packets lost, half of the repeated evaluations came from claims that missed their owner twice, and went to a replica that
lacked its latest grants. A peer that has lately seen a loss now tries the owner a third time. Repeats in nine runs fell from 18 to 10.

## Limits

- Of a group that is down as a whole, only the sum is known. If its members are given up, they share that credit, and
  counts that turn up later take their place in it. Crediting equal parts gave 2,530 evaluations for 2,025 on real peers. If a
  newcomer joins it first, their counts are left out until one of them returns.
- A peer's failures and speed are compared with those of its group, and not of the whole ring.
- The evaluations since an improvement can include results that ended up to 1 s before it, and were still waiting for their peer.
- A folder of a large ring has the ring's total, but the counts of single peers only for its own group.
