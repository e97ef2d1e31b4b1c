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
