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
