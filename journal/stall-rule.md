# How a stall is counted

"The best has not improved in N evaluations" has to be true by the fitness function's own log. The rule may be late, and never early. These options were reasoned through; only the chosen ones were built and run.

| Question | Option | Verdict |
|---|---|---|
| What is counted | The ring's count, less its count at the improvement | Rejected. A heal turned 356 into over 700 |
| | A count in each peer's row | Rejected. A row goes when its peer leaves, so a fleet that is replaced more often than N takes would never stall |
| | A count for each id | Rejected. It grows with every id that was given during the stall |
| | A count for each place on the ring, merged by the maximum | Chosen. It is as large as the ring, and outlasts restarts and drains. A place that changes hands loses up to a lap of counts, which only delays the rule |
| What is an improvement | The best that has its copies | Rejected. It stands still while one peer of three is down: 95 passed for 400 |
| | The highest score on any peer | Not enough. If that result is lost, the best could rise unnoticed below it |
| | Either | Chosen |
| Who judges | A majority | Rejected. The smaller side may be the one that improves, and a stop cannot be taken back |
| | A poll that every peer answers | Rejected. Under churn 600 peers are never all up |
| | Every awaited peer, each in its own time | Chosen. The token carries the confirmations |
