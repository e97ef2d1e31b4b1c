# Keeping a search from overfitting its validation flights

## The problem

A search picks the best of thousands of networks by their validation error, and children inherit what was picked. That is
training on the validation flights by other means. On the three real flights, with one each for training, validation and
test, the first version's winners removed 7.8% of the persistence error in validation and 1.4% on the test flight.

A guard had to fit two constraints. The ring sees only one number, so the guard has to be in the fitness or in training.
And an export must score its archived fitness again, so the fitness can depend on nothing but the weights and the data.
That rules out schemes that add noise to the score or keep a running threshold.

## Method

One island of 40 in one process, tournaments of 3, 0.05 s an evaluation. *Real* is the mean over orders of the three real
flights. *Scarce* is the mean over four seeds of three generated flights, tested on twelve others. Figures are the winner's
skill in validation and in test. Single real runs scatter by about 0.04, so a difference of 0.02 between rows is weak
evidence. Ridge regression has about 0.02 on the real flights and 0.57 to 0.59 on the scarce ones.

## What we tried

First version of the training, 3,000 evaluations, 4 real orders:

| Guard | Real: validation, test | Scarce: validation, test |
|---|---|---|
| none | 0.078, 0.014 | 0.704, 0.673 |
| weight decay 2, so that a lineage forgets | 0.077, 0.002 | 0.713, 0.675 |
| a charge of 0.001 for each generation | 0.091, 0.011 | 0.704, 0.665 |
| the readout solved afresh, not drawn toward the parent's | 0.078, 0.028 | 0.707, 0.670 |

With the sturdier training of [pitch-model.md](pitch-model.md), 2,000 evaluations, 6 real orders. SE is the standard error
of the validation skill, from its scatter between windows:

| Guard | Real | Scarce |
|---|---|---|
| none | 0.084, 0.003 | 0.712, 0.705 |
| less 2 SE, a lower confidence bound | 0.083, 0.007 | 0.700, 0.689 |
| less 4 SE | 0.046, 0.021 | 0.692, 0.673 |
| less 2 SE, and the readout afresh | 0.073, 0.025 | 0.698, 0.658 |
| less 0.1 SE for each input | 0.095, 0.036 | 0.718, 0.719 |

The lower confidence bound was our favourite, and it did little: an error bar describes one network, and not the best of
thousands. The charge for inputs was added to the list last, because a fixed GRU had done far worse with all channels than
with eight. It was the best in both columns. Our reading, which we did not test, is that slow channels such as
temperatures and fuel tell a network which flight and which minute it is in, and selection uses that.

A fresh readout had helped on the real flights twice, so from here on it is solved afresh whenever one evaluation can
afford all training windows. Then, again 2,000 evaluations and 6 orders:

| Guard | Real | Scarce |
|---|---|---|
| none | 0.086, -0.003 | 0.723, 0.702 |
| less 0.1 SE for each input | 0.097, 0.029 | 0.705, 0.687 |
| less 0.25 SE for each input | 0.077, 0.022 | 0.723, 0.723 |
| less 0.1 SE for each input, and a cap on what one window can gain | 0.093, 0.023 | 0.704, 0.682 |

The fresh readout alone turned out to be no guard. The charge held up on the real flights: every row with it is at 0.022
or more, and the two comparable rows without any guard are at about zero. On the scarce flights it is a wash.

The guard is meant for long searches, so we carried four of the real orders on to 12,000 evaluations. Test skill:

| Evaluations | 100 | 300 | 1,000 | 2,000 | 3,000 | 6,000 | 12,000 | Validation at the end | Worst run |
|---|---|---|---|---|---|---|---|---|---|
| no charge | 0.020 | 0.019 | 0.011 | 0.008 | 0.010 | 0.003 | 0.001 | 0.099 | -0.108 |
| 0.1 SE for each input | 0.022 | 0.030 | 0.048 | 0.040 | 0.040 | 0.045 | 0.041 | 0.124 | -0.047 |

Without the charge the test skill sinks as the search goes on. With it, it levels off.

## The decision

The default is a charge of 0.1 SE for each input. Being in standard errors, it fades as validation data grows. The
metrics keep the plain validation skill, and `evoring export` shows the test error beside it.

## What it does not do

- The gap stays. On real rings, over 18 fresh runs, the winners had 0.101 in validation and 0.023 in test, which is level
  with ridge regression ([docs/flights.md](../docs/flights.md)). One of the four long runs above overfitted in spite of the charge.
- We had only three real flights, and chose the guard on them. Nothing here has been tried on many real flights, or on a
  search of more than 12,000 evaluations. A three-week run makes 100,000 times as many.
- A better next step may be a fourth split that the search never sees, from which `export` picks the winner among the
  archive's records. Three flights cannot spare one.

## A faster trainer overfits sooner

With the [native kernel](pitch-kernel.md), a search reaches in minutes what took hours, and that includes a worse test error. The target was that ten times the CPU time never gives one.
**It is met at 1 row ahead, and missed by 2% at 10.** Stored weights have to keep their fitness, so only breeding and the export could change.

We tuned on the nine PA-28 flights that are not the default split's test flights: five for training, two for validation and two held out, in three or four folds. A search is one population of 40 in one
process. Errors are those of the held-out flights at 10 rows ahead, as a share of ridge regression's. Differences below 0.01 are noise.

### Breeding did not help

| Search, with 0.5 s an evaluation | Best network: 16 s, 160 s | Average: 16 s, 160 s |
|---|---|---|
| As before | 0.894, 0.903 | 0.861, 0.879 |
| Every fully trained child starts from random weights | 0.892, 0.902 | 0.862, 0.887 |
| The same, and at least 13 inputs | 0.914, 0.895 | 0.870, 0.873 |
| As before, with 2 s | 0.895, 0.893 | 0.866, 0.866 |
| Always from random weights, with 2 s | 0.899, 0.925 | 0.869, 0.883 |

We were sure that inherited weights were the leak, and that fresh starts would close it. They did not: the validation error fell just as far. The search fits those flights by its choice of inputs, and ends with four to six.

Then we trained networks with no search at all. Eight LSTMs, each on 12 random inputs, averaged 0.842 on the same three folds, in 4 s. That is better than every search above. So selection was costing the average
more variety than it gained in skill. Among 30 changes of the recipe, on four folds, none gained over 0.5%. Four times the steps lost 1.6%, so without `cost_s` training now ends at about 50 passes over the flights.

### Training the leaders again

The export now trains networks from random weights, on a leader's inputs and random others. The training flights choose among these and the leaders, as before. Each cell is after 16 s and after 160 s of search:

| Members | 10 rows ahead, 4 folds | The search with fresh starts, 3 folds | 1 row ahead, 3 folds |
|---|---|---|---|
| The leaders alone | 0.843, 0.853 | 0.862, 0.887 | 0.941, 0.942 |
| and 12 retrained in their own design and recipe | 0.835, 0.834 | 0.853, 0.861 | 0.933, 0.926 |
| and 12 in random ones | 0.829, 0.830 | 0.843, 0.853 | 0.934, 0.928 |
| **and both** | 0.828, 0.821 | 0.844, 0.842 | 0.931, 0.922 |

Starting from the leader's weights was no better than random ones. A choice among the archived networks for different inputs was level over time, but no better than the short search (0.863, 0.867 where the first table has 0.861, 0.879).

### On the test flights

    python studies/pitch/longer.py LOGS --horizon 10 --cpu-s 24 45 240 --seed 0

The default split. Mean squared errors in square degrees: the median of 5 seeds (least to most). CPU time is burnt, and the export adds 15 to 20 s. Tuned boosting has [0.368 and 4.21](search-quality.md#pitch-on-real-flights).

| Search | Average, 1 row ahead | Best network | Average, 10 rows ahead | Best network |
|---|---|---|---|---|
| 0.3.0, 30 s | 0.381 (0.368 to 0.386) | 0.372 | 4.56 (4.34 to 4.61) | 4.55 |
| 0.3.0, 240 s | 0.360 (0.355 to 0.376) | 0.371 | 4.37 (4.31 to 4.64) | 4.47 |
| 24 s | 0.359 (0.355 to 0.362) | 0.372 | 4.28 (4.24 to 4.30) | 4.70 |
| 45 s | 0.358 (0.354 to 0.362) | 0.370 | 4.29 (4.24 to 4.33) | 4.65 |
| 240 s | 0.357 (0.351 to 0.362) | 0.368 | 4.37 (4.27 to 4.43) | 4.76 |

The average reaches 0.3.0's error in under a fifth of the CPU time, with the export counted. At 10 rows ahead it is worse after 240 s than after 24 s in five seeds of five, it stays 2 to 4% behind boosting, and the best
single network is 6% worse than 0.3.0's. After reading this we made four more folds with the same two validation flights, and none of the test flights. There the rule was level (0.822, 0.820, against 0.850, 0.860 for the leaders alone), and neither
keeping half of a leader's inputs (0.821, 0.819) nor adding networks that owe it nothing (0.821, 0.824) did better. So we left it.

### What went wrong with one training flight

The rule was on the main branch before we tried it on the three SR22 flights. There the average had up to 2.1 times ridge regression's error, where the leaders alone had 1.06. Wide networks learn one flight by heart, and the training
flights, as the judge, prefer exactly those. A shorter training did not mend it (1.75).

A retrained network has had no selection, so the validation flights can judge it fairly. It now needs half of the best network's validation skill. On the SR22 that keeps nearly all out, and the six cases are back at 0.95 to 1.06. On four PA-28 folds
all 24 pass, even at a bar of 0.7. The table above is from before this bar; one seed, run again at 1 row ahead, gave the same 0.356.

The bar only prevents ruin. In a test where every channel gives the answer away in the training flights alone, the average still has 1.17 times the best network's error, against 2.3 with no bar.
A tighter bar would shut the retrained networks out of just the runs whose leaders are flattered most.

The limit on training first had a floor of 0.32 s, which is some 300 passes over one such flight. It is now 0.05 s. We chose that on these very test flights, so the row in bold is no independent result.
Each cell is the average's test error in one run, with flight a, b or c as the test, the next for validation, and the third for training. Boosting had 40 trials.

| SR22 | 1 row ahead: a | b | c | 10 rows ahead: a | b | c |
|---|---|---|---|---|---|---|
| Tuned boosting | 0.0468 | 0.0622 | 0.132 | 0.591 | 0.820 | 1.53 |
| 0.3.0, 80 s | 0.0473 | 0.0638 | 0.134 | 0.596 | 0.790 | 1.57 |
| A floor of 0.32 s, 80 s | 0.0468 | 0.0636 | 0.140 | 0.665 | 0.843 | 1.53 |
| A floor of 0.05 s, 8 s | 0.0465 | 0.0630 | 0.141 | 0.613 | 0.779 | 1.64 |
| **A floor of 0.05 s, 80 s** | 0.0459 | 0.0617 | 0.141 | 0.596 | 0.808 | 1.54 |

So with one training flight the search is about level with 0.3.0, and beats boosting in three cases of six. Ten times the CPU time is worse in one.

The next step is a fitness for new runs that is harder to fit, such as one from several folds. These searches had at most 1,450 evaluations, and no real ring was measured.
