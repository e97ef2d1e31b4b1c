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
