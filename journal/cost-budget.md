# The budget of cost

## The problem

`stop.cost` must hold over a ring as `stop.evaluations` does. But a cost is known only after it has been paid, it has two stages, and a paid child is wasted if the run stops before its evaluation.

Stopping when the census shows the sum would overshoot by every call under way, and by a heartbeat's worth: 64 and more on four peers of 16 breeders. That was not built.

## The design

| Part | Rule |
|---|---|
| Counting | Whole millionths, as one more column beside each session's failures. So it merges, survives restarts and leaves, and enters backups as they do. Sums of floats would differ with their order |
| Sharing | The freeze that shares out evaluations also gathers what each peer has spent and has under way. What is left becomes so many children at the highest price that any peer expects, and `share_out` divides those |
| Price | It follows a dearer child at once, and falls over about 16. Too high a price costs only another sharing |
| Limit | It gates breeding alone. The rule is met when the sum is reached and no paid child is left, also on a peer that is down |
| Evaluations | Paid children and calls count as begun, so a budget of evaluations buys hardly any too many |

Meeting the rule at once, and letting paid children run on after the stop, looked simpler. But a stopped peer asks for no share, so those children would have had no claim on a budget of evaluations.

A state that is lost takes its part of the cost from the ring's last row of it. Unlike evaluations, the last seconds before a crash count too, since that money is gone.

## What went wrong on the way

These are simulated, with every call costing 1.

| Case | Budget | Paid | Cause |
|---|---|---|---|
| 12 peers | 25 | 32 | A peer that had seen no price reported that it owed nothing. The hub now prices its calls |
| The same | 25 | 34 | The hub reserved money for a child that the peer took for free, and the peer bred on it. Both now use one formula, and an overdrawn ring gives no limits at all |
| A peer returns after 100 s | 400 | 415 | It answered a freeze before it had read its breeders' answers |
| A peer leaves | 240 | 251.5 | It may not work, so it reported no calls |

Then came 49 random rings of 1 to 40 peers, with kills, churn, restarts and drains, and either budget or both. They found that last row. The others that ended on the cost were within one child of it. A budget of evaluations left at most 3 paid children over.

A peer that stays down is known by its last row, so what it began after that is not reserved: 2 calls in the case above. Claims carry its count of evaluations, and could carry this too.
Each side of a partition may spend what was left, as with evaluations. Halving the rest would idle a side whose other half is dead.
