# Operators for a declared space

A candidate's id is the hash of its plain parameters, so a step size cannot live in it. The operators had to adapt from the parents alone,
and reach CMA-ES's result in half its time. With 16 workers on both sides, that means in about half the evaluations.

All tuning was on the eight `TUNING` functions in `studies/optimize/functions.py` and two mixed spaces, in one process, with results arriving
16 late. The five reported functions were first run in the final comparison. Figures are the mean log10 of the best loss; lower is better.

## What breeds

| 1,000 evaluations, 4 seeds, an island of 64, floored at -10 | |
|---|---|
| CMA-ES, population 16 | -0.9; -3.0 after 2,000 |
| Differential evolution, the best of 3 trials by a model | -0.8 |
| The best of 96 trials, by one quadratic and Matérn kernel | -1.7 |
| Three kernels, chosen by leave-one-out error | -2.3 |
| And further rounds of trials, whatever the error | -3.0 |
| Further rounds only if the error is low, and few trials if it is high | -4.4 |
| With an additive kernel as one of the three | -6.2 |

Nearly plain differential evolution only equals CMA-ES. No single kernel served: whitening won 3.7 on Zakharov and lost 2.5 on Levy.
Trusting a poor model was worse than having none (Alpine: 0.0 against -1.6). The prototypes were variants of one file and were not kept.
An island of 96 beat one of 64 by 0.65 over 20 seeds on five functions; 5 seeds had hidden that. At 200 evaluations we expected a tiny
island to win, but 36 beat 12 (0.34 against 0.48), so an island is a sixth of a small budget.

## What the ring had to change

| 900 evaluations, 5 seeds, an island of 96, floored at -6 (`studies/optimize/operators.py`) | |
|---|---|
| The whole island as parents, one child under way for each of 16 evaluators | -4.3 |
| Two parents, with the same operators | 0.8 |
| 4 under way for each | -2.1 |
| 16 under way for each; the breeder would have queued 32 | 0.3 |

Hence `islands.parents` and `islands.lookahead`. Stale parents cost nearly as much as having no model, and far more than the wait for a claim.
Carrying a covariance in the weights was the alternative; we did not build it, as it would learn only along one line of descent.

## Surprises

- A converged island bred only structures that were known, and 3,000 free evaluations took 20 s. A trial that equals a member is now
  replaced by a mutation of any size.
- One temporary array of 700 KB took over half the time of breeding: 5.1 ms a child, against 2.2. The comparison with Optuna ran before that fix.
- Optuna's CMA-ES does better a generation at a time than with every worker kept busy, at equal evaluations and at equal time
  (Levy after 8 s: 4e-5 against 0.11), so the comparison runs it that way.
- TPE often finds its best early. Counted to that moment instead of its end, we matched it in 0.05 to 0.34 of the time (worst run 0.51).

## Against Optuna, on new functions

Most of the first 96 children come from a Gaussian process, and the rest from differential evolution, screened by a model of the island. The table compares that with Optuna 5.1 on five functions
of 10 floats, none of them used in tuning: 2,000 evaluations, 16 workers, 50 ms slept in each. Cells give the median of 6 seeds and, in
brackets, the worst. Times count from the launch of the process, on 32 cores of an AMD EPYC VM.
`python -m studies.optimize.against_optuna` repeats it, and describes Optuna's set-up.

| | Best: evoring | TPE | CMA-ES | Time to match TPE, as a share of its run | CMA-ES |
|---|---|---|---|---|---|
| Rotated ellipsoid | 8e-22 (2e-21) | 12,000 (23,000) | 8.9 (40) | 0.03 (0.04) | 0.15 (0.21) |
| Rosenbrock | 0.17 (1.0) | 37 (43) | 4.4 (6.0) | 0.05 (0.07) | 0.36 (0.46) |
| Rastrigin | 4.5 (9.2) | 45 (79) | 8.4 (31) | 0.05 (0.09) | not in 3 of 6 runs |
| Ackley | 3e-11 (3e-11) | 5.4 (5.6) | 0.0006 (0.0008) | 0.05 (0.06) | 0.28 (0.32) |
| Schwefel | 180 (570) | 1,300 (1,800) | 1,500 (2,400) | 0.05 (0.06) | 0.15 (0.19) |

The target was half their time; it is missed against CMA-ES on Rastrigin. A whole run took 11 s, against 50 s for TPE and 16 s for CMA-ES.
These functions suit the model: the ellipsoid is a quadratic, and the last three are built from one term for each axis. Small budgets and
spaces with choices are [compared apart](long-evaluations.md#the-last-measurements). The runs had no Gaussian process, and one island of 96 that started full; the [journal](search-policy.md) compares that with today's islands.
