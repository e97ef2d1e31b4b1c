# Budgets of time

## The problem

`minimize` chooses each child with a model, which takes 1.3 ms, and keeps one child under way for each worker, so that the model is fresh. That is right if evaluations are counted or dear. A free function made about 900 a second on 8 workers, and left the cores idle.

## The choice

| Option | Result |
|---|---|
| Never use the model for a quick function | Not built. On a sphere it gains over 20 decades in 3,000 evaluations, so the first second is always the model's |
| Give the model a fixed share of the CPU | Not built. Children without it need a deep queue to be quick, and a model's child that waits in one is worth little |
| Slices of 0.25 s, each with or without the model, and most for whichever has lately improved the best faster | Chosen. The peer deepens its queue by itself when breeding becomes quick |

Without the model, a worker makes 96 children of differential evolution at once, and looks at its 98 parents only when it needs more. A search that has a budget of evaluations takes none of these paths, and nor does a function of over 0.5 ms.

## What it gains, and loses

`python -m studies.speed.functions first free targets`, on 8 idle cores, in turn with `6fd57fa5`. Each is the range of six runs, or of three for the first row. The later commit, `f2b04cbf`, also has the wide island and CMA-ES as a distribution, so the gains are not this change's alone.

| | Before | After |
|---|---|---|
| To the first evaluation | 1.37 to 1.77 s | 1.25 to 1.32 s |
| Evaluations a second, over 10 s of a sphere | 751 to 922 | 2,253 to 3,252 |
| Sphere to 1e-8, the whole call | 2.6 to 3.5 s | 2.4 to 2.7 s |
| Rosenbrock to 1e-3 | 8.3 to 10.8 s | 6.4 to 7.5 s |
| Rastrigin to 0.5 within 12 s | 1 of 6 | 2 of 6 |
| The best of an ill-conditioned ridge after 12 s | 0.2 to 24 | **7.9 to 93** |

An earlier three runs at `ad4ef260` gave 2,713 to 4,734 a second against 918 to 1,178, and no change in the time to the first evaluation.

**The aim of 10,000 a second is missed.** The model keeps winning on a sphere until it has converged, which takes the first three of the ten seconds. Why the rest is no faster has not been traced on idle cores.

**The ridge got worse.** The likely cause is that a gain counts by the island's spread, so a population that collapses into the valley seems to gain much, while CMA-ES, which would follow the valley, gets stale samples. That is not confirmed. At that commit CMA-ES also got only 3% of a free function's children; it has had 20% since, and this table was not measured again. But the earlier three runs, before that share existed, ended at 2.1, 24 and 130. A budget of `evaluations` keeps the model on.

A first evaluation waits for three interpreters in turn: the caller's imports, the launcher and the peer. The caller's last import now overlaps the launcher's start. Only a peer that starts beside the launcher would gain much more.
