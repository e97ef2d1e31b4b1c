# A winner that was not just lucky

With a noisy fitness the archive keeps the luckiest draws. On a sphere whose optimum is 0, with noise of 1, `minimize` reported a loss
of -3.1 for a point whose true loss was 0.22. A fifth more evaluations did not help: they only buy more draws.

## Beside the ring

Averaging repeats inside the archive would lower the best, against P4, and would need a second kind of entry, against P3. So the repeats
run in local evaluator processes and give a separate ranking. That needs no protocol code, and works on a stopped ring. The price is that
it uses one machine's cores, and that the search itself still breeds from lucky parents.

## Where to spend the repeats

`studies/optimize/noisy.py` replays each way 50 times on the leaders of 40 real searches, with 200 repeats and noise of 1. Cells are the
winner's mean true loss. They share their leaders, so their differences are surer than the ± 0.011 of each suggests.

| Leaders that take part | 8 | 16 | 33 | 66 |
|---|---|---|---|---|
| The same number of repeats for each | 0.157 | 0.162 | 0.175 | 0.177 |
| Racing: drop what is two standard errors behind | 0.154 | 0.155 | 0.164 | 0.176 |
| **Successive halving** | 0.154 | 0.151 | **0.145** | 0.148 |

Noise of 0.1 gives the same order. Leaders differ by much less than the noise, so racing seldom has grounds to drop one and comes close
to an even spread. Halving also needs no threshold. Its best field, 33, is the largest in which each leader gets one repeat in the first
round's share of the budget, and that is the rule.

## The winner's curse, twice

The first version ("Gather the history and the failures, and rank noisy leaders by repeated evaluation") left the archived draw out of
each mean, and we thought that enough. It was not: the repeats that pick a winner flatter it too. It reported -0.12 for a true 0.10, and
the truth was within two standard errors in 43 of 60 runs. Now the last 15% of the budget measure the winner afresh, and it is in 76 of 80.
The table of a close contest can therefore show the winner with a worse mean than the runner-up, whose mean is still flattered.

That first study found a gain of about half in true loss, and a better winner in 42 of 60 runs. [The second](#the-second-study) found
30%, and 48 of 80. Fewer repeats now go to choosing, and the islands' policy changed in between; we did not separate the two.

## The second study

The table gives the true loss on a sphere in 5 dimensions, whose optimum is 0, with Gaussian noise; and in brackets the loss reported.
Each cell is the mean of 40 calls of `minimize`, with its standard error. `python -m studies.optimize.noisy` repeats it.

| The noise's standard deviation | 0.1 | 1 |
|---|---|---|
| The best of 1,000 evaluations | 0.0115 ± 0.0018 (-0.31) | 0.216 ± 0.019 (-3.14) |
| The best of 1,200 | 0.0111 ± 0.0015 (-0.32) | 0.222 ± 0.025 (-2.98) |
| The winner of 1,000 and 200 repeats | 0.0079 ± 0.0012 (0.007) | 0.154 ± 0.013 (0.10) |
| Calls in which it was truly better than the best; worse | 18; 19 | 30; 9 |
| Calls in which its true loss was within two standard errors of its mean | 38 | 38 |

The gain is about 30% on average. With little noise the leaders hardly differ, and the winner is worse as often as it is better.
