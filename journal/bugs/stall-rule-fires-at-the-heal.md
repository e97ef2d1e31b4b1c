# The stall rule ended an improving run when a partition healed

**Found by** a model that tested restarts and the finish.

**How it showed.** With a limit of 700, two peers of five were cut off for 45 s. At the heal the run ended with "the best has not improved in 700 evaluations". The fitness function's log never had more than 356 in a row.

**Cause.** The stall was the ring's count now, less the count that the token's holder knew at the improvement. Evaluations that were heard of late passed for later ones. The same rule could also end a run that improved only behind the cut.

**Fix.** Each peer counts the evaluations that it has ended since it heard of the last improvement, and the counts are added up. The rule is met once every awaited peer has seen that sum, and still had no higher score. [The choice](../stall-rule.md) has the options.

**Test.** `tests/peer/test_true_reasons.py`.

**Cost.** The rule fires up to two laps of the token later. While a peer is down and not retired, the others go on evaluating, and `status` asks for attention. The run could not finish then in any case.
