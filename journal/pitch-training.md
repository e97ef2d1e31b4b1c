# Where pitch's training goes, and what is averaged

## The problem

On real flights gradient boosting beat a search of 75 CPU-hours, and one chosen LSTM with 1.3 s of training matched a search of
24 minutes. Every evaluation had 0.05 s, so the winner's whole ancestry got about 2 s.

## Method

Twelve Piper PA-28 flights. The default split's three test flights were set aside, and all choices were made on the other nine, in
three folds. Figures are mean squared errors at 10 rows ahead unless they say otherwise, as means of the folds. Two sets of three rings
differ by about 0.05 for an average and by 0.15 for a single network. The trials were throwaway scripts; the reported figures come from
`studies/flights.py` and `studies/boosting.py`. All CPU time is real training.

The test flights were read for two batches of rings, and once for the boosting. The first batch missed the boosting at 10 rows
(4.305 against 4.206). We then went back to the folds, added the gain on levels below, and ran the second. Nothing else changed between them.
The rings of 1,800 s belong to the first batch.

## One network

An LSTM of 32 units, 1,200 to 1,500 steps, six or seven training flights. Each row is a change from its own baseline.

| Change | Error | Kept |
|---|---|---|
| 13 chosen inputs, not all 26 | -5% | It is what the search has to find |
| Clip features at 10 standard deviations, not 4 (one fold) | -3% | At 8 |
| Levels four times as large to the optimiser | -1.7% | Yes |
| Each level's rank as a second feature | -1.5%, and -0.3% on top of that gain | No: a new format for little |
| Levels in 8 piecewise linear bins | -1% to +0.5% | No |
| Windows of 32 rows, 32 at a time, not 16 of 64 | -1%, in three quarters of the time | Yes |
| Scaling a window's motion; shifting its levels; white noise | -1%; -0.3% (-2% with all inputs); -1% | Yes, as the gene `noise` |
| Group lasso, with all inputs | -2% | Yes |
| A ridge readout after long training (one fold) | 0 to +3% | Only after short training |
| 500 steps; 3,000 steps | +4%; +2% | The limit is 2 s, about 800 steps |
| A second layer; a dense layer first; mixup; sharpness-aware steps; dropout on the readout | +1% to +7% | No |
| Sampling lively windows more often | +11% | No: it learns the few manoeuvres by heart |

We expected the trees' lead to come from their sharp thresholds, and bins to close it. They did on the first fold and on no other.

## The profile

A third of an evaluation went to page faults: glibc returned each step's arrays to the kernel, 450,000 faults in 2 s. Freeing one block
of 8 MB raises its thresholds and ends that (1.96 s to 1.19 s, same result). The rest is spread over the LSTM's loops and the matrix
products. We wrote no native module: four times the CPU buys about 1% here, so a faster trainer would buy less.

## The search

Real rings of 8 peers for 180 s, with five training flights, two for validation and two held out. Tuned boosting has 5.17 on these folds.

| Search | Best network | Average |
|---|---|---|
| 0.2.0 | 5.67 | 5.48 |
| Effort from 0.02 s, four times as much in each generation, to 2 s (two sets) | 5.27, 5.38 | 4.99, 4.94 |
| and scored on all validation windows, not 128 of 237 | 5.27 | 5.05 |
| and ten times as much in each generation | 5.35 | 5.05 |
| No noise and no lasso | 5.51 | 4.99 |
| No rate below 0.004, and a limit of 1 s | 5.23 | 4.97 |
| No rate below 0.004, and a third of the charge for inputs | 5.19 | 5.01 |
| **No rate below 0.004, and 30% fresh starts at the limit** | 5.28 | 4.97 |
| the same for 32 members an island | 5.45 | 5.05 |
| Islands of 8, a limit of 1 s | 5.48 | 5.07 |
| and no rate below 0.004 | 5.43 | 5.06 |
| and 30% fresh starts | 5.28 | 5.07 |
| Islands of 8, 2 s, all validation windows; the same with no charge for inputs | 5.47; 5.49 | 5.03; 5.12 |

We expected small islands to win, as they search deeper. They reach a lower validation error and no lower held-out one: one founder
takes the whole top, and the average loses its variety. Fresh starts protect the single network there, and cost nothing elsewhere.
The floor on the rate showed no effect of its own. It stays because deep runs drifted to the lowest rates, where children differ only by noise.

Neither more validation windows nor another charge helped, so a fitness means what it did in 0.2.0, and old runs need no migration. The price
is an oddity: with no `cost_s` the limit is 2 s, and validation still has the 128 windows of 0.05 s.

A poor network is dropped between evaluations, by the ring's own selection, and never within one. A stop inside an evaluation would make
the weights depend on the validation flights, and on a threshold that rounding can cross.

On generated logs, where the task is to find a few right inputs in clean data, many short evaluations are better. Three peers reach
0.051 to 0.053 in 25 s at `cost_s = 0.05`, and 0.053 in 60 s with the default; 0.2.0 has 0.051 to 0.054.

## The average

The same rings, under the rule in bold:

| Members | Error |
|---|---|
| The best alone | 5.28 |
| The best 16 | 4.97 |
| The best of each of 16 founders | 5.02 |
| 16 of the best 96 whose errors differ most | 4.98 |
| Forward selection on validation: 8, 16, 32 | 4.97, 4.97, 4.97 |

With islands of 8 and no fresh starts, the best 16 have 5.26, the founders' best 5.05, and forward selection 5.19 among the best 96 and 5.06
with the founders' best added. It is the one rule that is good in both cases. The export keeps the first so many members as do best in
validation, so that a short run's poor networks stay out. We measured that only afterwards: 4.99, and 0.3% behind a fixed 16 over all sets of rings. The choice uses the validation flights twice, so `is_better` is
nearly always true. Averaging hides most differences between searches. [Groups](groups.md#the-average) later replaced this rule.

## What failed: ten times the CPU

At 10 rows ahead 1,800 s is worse than 180 s (4.41 against 4.30), as the small islands had warned. Fresh starts do not keep lineages alive for that
long: a network trained once cannot outscore one selected for many generations on the same validation flights. The best 1,000 held 1 to 13
founders, and the averages had 3 to 8 members. The problem cannot mend this alone. The ring has to keep each lineage's best and let young lineages
compete among themselves; `selection.shortlist` is the place that would then use them. A fixed 16 members is worth trying with it.

## Repeatability

With BLAS kernels with and without fused multiply-add, eight evaluations of 2 s differed in fitness by 6e-11 to 0.03, and those of 0.2.0
at `cost_s = 2` by up to 0.008; at 0.05 s it had 4e-7. Long training is chaotic. Machines that differ can check each other only by scoring
the weights again (`rescore`), not by training again.
