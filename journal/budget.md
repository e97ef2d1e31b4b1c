# Keeping the budget

## The problem

`stop.evaluations = 100` made 253, with 3 peers at 5 ms. Peers added up the ledger's rows, which are up to a lap of the token old, so the
ring overshot by a lap of work: 1.5 s, or 6 s at 600 peers.

## What was weighed

| Option | Why not, or why |
|---|---|
| An equal share each | Exact, but the ring waits for its slowest peer, and for one that is down. |
| Each owner grants its segment's share of claims | No new message, but segments run out at different times, and the counts die with their owners. |
| A hub that leases evaluations | Its successor must rebuild the leases from the same stale rows. |
| **Reservations in the ledger's rows** | Chosen, and the only one built. The token already visits one peer at a time, so it is the lock. |

A peer reserves a share of what is left in proportion to its speed, so that all run out together. Far from the end it takes half of
that, which leaves room for peers that return, and means that a late token idles nobody. A peer that evaluates nothing for a second gives its
share up, or the run could never end.

## Numbers

Real processes, slept cost, one run each on a busy machine (`python -m studies.budget`). Calls are counted by the fitness function, and include the checks of the fitness.

| Peers × evaluators | Cost | Budget | Calls | Took | With no idling |
|---|---|---|---|---|---|
| 3 × 1 | 5 ms | 100 | 100 | 0.3 s | 0.2 s |
| 3 × 8 | 0.2 s | 100 | 100 | 1.2 s | 0.8 s |
| 6 × 1 | 5 ms | 5,000 | 5,000 | 5.3 s | 4.2 s |
| 4 × 4 | 1 s | 50 | 50 | 5.1 s | 3.1 s |

`tests/peer/test_budget.py` has the simulated cases: up to 24 peers, speeds that differ a hundredfold, and crashes.

## What failed

A peer that crashes has made evaluations that its row does not show, and the others then make them again. Holding its reservation is exact,
but then nobody is done until it returns. So each claim carries the breeder's count, and its owner keeps the last. At first that count was used only
while the peer was down. A peer that was back but had no new row yet fell between the two, and a simulated ring under churn made 5,053 of 5,000.

With 120 simulated peers and a budget of 100, nobody had room to vote on a first result, so each peer evaluated its own again: 200 calls. That
check finds only noise, and is now skipped when the budget has no room for it.

The two sides of a partition each take the other for down, and so may each spend what is left.

## Shares from a hub

The reservations made the token a lock, though a second token is meant to be harmless, and reading a row fed the breeder. A peer with new rules
also began a job on each evaluator before the token came, so a `continue` for 10 more made 40 on four peers of 12 evaluators.

| Option | Why not, or why |
|---|---|
| Shares in the config, shared again by an epoch | The smaller side of a partition cannot make an epoch, and would idle once its share is spent, against P7. Taking from a live peer is also unsafe without a second phase. |
| Escrow: a peer that runs out is given half of a neighbour's rest | Exact only if each gift is synced, and a down peer's part needs a rule of its own. |
| **A poll that freezes, then shares** | Chosen, and the only one built. Nothing is stored: a new hub polls again. |

A frozen peer keeps evaluating what it has begun, so a sharing idles nobody. If all that is left has been queued, the peers first withdraw their
queues, or four jobs would wait behind one of an hour. Far from the end, absent peers get a share too, so that a restart costs one call.

| Peers × evaluators, real and slept, one run each | Cost | Budget | Calls | Took | Before |
|---|---|---|---|---|---|
| 3 × 1 | 5 ms | 100 | 100 | 0.2 s | 0.3 s |
| 3 × 8 | 0.2 s | 100 | 100 | 1.0 s | 1.2 s |
| 6 × 1 | 5 ms | 5,000 | 5,000 | 4.9 s | 5.3 s |
| 4 × 4 | 1 s | 50 | 50 | 4.2 s | 5.1 s |

We had expected less code. It is about 70 lines more, since the token had given the lock, the poll and the broadcast for nothing.

The first real founding made 184 of 150, which no simulated one had. Each founder knew of no other live peer yet, took itself for the hub, and
shared the whole budget with itself. A hub now waits up to 3 s after its start until it has heard of every member.

A budget cannot be exact while a peer is out of reach, unless its share waits for it. We keep P7 and busy cores instead. The checker allows one
extra evaluation for each that the ring may not have heard of.

## Totals

A retired peer was credited with its row, and what it made while it was cut off was never counted. Failures fell with each leaver. Rows of former
members could have stayed in the table, but nothing may grow with them. The config now lists the latest 512 with their credits, and the table carries
only what exceeds a credit, until the next epoch takes it in. Whoever adopts a former member's state reports its counts, so a leaver need not.

Random scenarios then found three faults. A removed peer still answered a sharing while the config credited it too, so the run stopped short. The last peer to hear a
leaver's late counts lost them in a power cut, so they are now saved at once. And a sharing just after a removal used the stale credit and overshot, so a leaver does
tell everyone its last row before it asks to go.
