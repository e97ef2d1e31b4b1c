# Breeding from fronts and niches

## The problem

Islands ranked by one number. With a second objective, the archive would keep a [front](elites.md), but nothing would
breed from its far end: a small network that is less accurate never won a tournament. Likewise `Infeasible` gives no
fitness, so a search whose random structures are all infeasible had nothing to climb.

## Islands

An island still ranks by one float, its members' *merit*. So admission, bars and saved state are the same for all searches.

- **Violations** map, by their logarithm, to floats below -1e308. A pair as the key would be cleaner, but bars and draws
  carry a float. The price: a feasible score below -1e308 may rank among the infeasible on an island.
- **A front** is in NSGA-II's order. The peer may not load numpy, so sets of members are the bits of an integer: those
  that dominate a point are the AND of one mask for each objective. A newcomer is placed against the last sort, and the
  island is sorted again after a sixteenth of it has changed.
- **Niches** rank each cell's best first, the latest on top. With more cells than places, the island breeds from those
  that improved last. `minimize` has a place for each of 4,096 cells; larger grids were not measured.
- **Migration** draws four random elites from another peer's island. While nothing is feasible the archive is empty, so
  a draw brings the least violation. Its gain was not measured.

A peer has one such island. At first (`8530e247`) it took the places of all of `islands.count`. The checker objected that
it outgrew `islands.population`, and was right: the setting should mean one thing.

## The operators

Trials of four kinds are made from the front. A kernel model of each objective predicts them, and the one that adds most
hypervolume, sampled along 96 random directions, is evaluated. The first version is in `8530e247`.

Tuning used other sizes and seeds than the table below, but the same families. A cell has the problems on which no rival
was better, and the median share of the budget that it took to match the best rival. Few seeds make these noisy.

| Change | 200 evaluations | 800 |
|---|---|---|
| *9 problems, 4 seeds* | | |
| The first version | 7, 0.60 | 5, 0.58 |
| A: start from the members that reach furthest in some direction | 7, 0.64 | 6, 0.62 |
| A, clipping a tenth of the trials to the bounds and not half | 7, 0.64 | 7, 0.62 |
| A, with a nearer reference point | 6, 0.54 | 6, 0.64 |
| A, moving fewer axes | 7, 0.50 | 7, 0.54 |
| A, with a rough kernel | 8, 0.66 | 8, 0.46 |
| A, letting a poor model see all trials | 8, 0.56 | 7, 0.56 |
| A, with no model | 7, 0.78 | 9, 0.48 |
| *12 problems, 6 seeds* | | |
| B: A, the rough kernel and all trials | 10, 0.66 | 10, 0.60 |
| C: B, and moves to the front's centre | 10, 0.58 | 9, 0.36 |
| D: C, and a kernel that weighs the axes | 10, 0.54 | 11, 0.40 |
| D, with no model | 7, 0.79 | 11, 0.52 |
| D, with half of the children unscreened | 11, 0.57 | 11, 0.39 |
| D, with a third of the island for the latest results | 11, 0.56 | 12, 0.32 |
| D, with half for those, and 40% unscreened | 11, 0.49 | 12, 0.34 |

The wrong guess was that a model can only help: at 800 evaluations, no model beat the first one. A likely cause is that
it saw only survivors. A child that it had overrated never entered the island, so it could repeat the mistake. The chosen
shares, 40% for the latest results and 30% unscreened, lie between the last two rows.

## Against the rivals

`python -m studies.fronts.hypervolume FOLDER`, with the extra `rivals`: pymoo 0.6.2 and Optuna 5.1 at their defaults. These
are medians of 10 seeds, as a share of the box below the reference point. ZDT has two objectives and the rest three.
It runs one peer's islands and operators without a ring, with 8 results under way. All systems are judged by every point
that they evaluated, so the archive's thinning is not in these figures.

| | 200: reference | evoring | pymoo | Optuna NSGA-II | Optuna TPE | 1,000: reference | evoring | pymoo | Optuna NSGA-II |
|---|---|---|---|---|---|---|---|---|---|
| ZDT1 | 3.7 | 0.890 | 0.289 | 0.327 | 0.420 | 2.1 | 0.926 | 0.236 | 0.464 |
| ZDT2 | 6.1 | 0.964 | 0.327 | 0.370 | 0.418 | 4.1 | 0.960 | 0.321 | 0.529 |
| ZDT3 | 2.3 | 0.685 | 0.234 | 0.276 | 0.411 | 1.5 | 0.671 | 0.191 | 0.345 |
| ZDT4 | 112.4 | 0.753 | 0.332 | 0.360 | 0.444 | 51.4 | 0.823 | 0.332 | 0.671 |
| ZDT6 | 11.7 | 0.987 | 0.328 | 0.362 | 0.410 | 9.5 | 0.993 | 0.332 | 0.436 |
| DTLZ1 | 137.3 | 0.816 | 0.193 | 0.426 | 0.298 | 58.0 | 0.932 | 0.202 | 0.928 |
| DTLZ2 | 1.4 | 0.721 | 0.264 | 0.330 | 0.654 | 1.1 | 0.591 | 0.288 | 0.462 |
| DTLZ3 | 619.8 | 0.863 | 0.283 | 0.426 | 0.349 | 291.9 | 0.867 | 0.221 | 0.922 |
| DTLZ4 | 1.8 | 0.639 | 0.362 | 0.369 | 0.507 | 1.3 | 0.504 | 0.347 | 0.377 |
| DTLZ5 | 1.6 | 0.544 | 0.241 | 0.294 | 0.463 | 1.3 | 0.363 | 0.247 | 0.298 |
| DTLZ6 | 11.3 | 0.967 | 0.301 | 0.312 | 0.419 | 10.5 | 0.986 | 0.285 | 0.337 |
| DTLZ7 | 4.7 | 0.827 | 0.314 | 0.315 | 0.447 | 2.6 | 0.794 | 0.231 | 0.415 |
| WFG1 | 2.0 | 0.572 | 0.269 | 0.274 | 0.313 | 1.8 | 0.569 | 0.277 | 0.264 |
| WFG2 | 1.1 | 0.558 | 0.474 | 0.478 | 0.502 | 1.1 | 0.807 | 0.572 | 0.601 |
| WFG3 | 1.1 | 0.508 | 0.378 | 0.393 | 0.435 | 1.1 | 0.589 | 0.456 | 0.470 |
| WFG4 | 1.1 | 0.334 | 0.236 | 0.244 | 0.309 | 1.1 | 0.463 | 0.336 | 0.357 |
| WFG5 | 1.1 | 0.341 | 0.211 | 0.211 | 0.287 | 1.1 | 0.455 | 0.263 | 0.279 |
| WFG6 | 1.2 | 0.272 | 0.209 | 0.212 | 0.284 | 1.1 | 0.458 | 0.262 | 0.297 |
| WFG7 | 1.1 | 0.279 | 0.212 | 0.230 | 0.288 | 1.1 | 0.409 | 0.294 | 0.311 |
| WFG8 | 1.1 | 0.247 | 0.177 | 0.188 | 0.248 | 1.1 | 0.360 | 0.241 | 0.264 |
| WFG9 | 1.2 | 0.387 | 0.240 | 0.243 | 0.321 | 1.1 | 0.440 | 0.258 | 0.272 |

At 200 evaluations no rival is better on 18 of 21, and the best rival's volume takes 0.50 of the budget at the median. At
1,000 it is 20 of 21 and 0.18.

- TPE, the strongest rival at 200, was not run to 1,000. Nobody was compared beyond that, where NSGA-II is most used.
- A reference far above 1.1 means that the rivals are far from the front. On ZDT4, DTLZ1 and DTLZ3 we are too.
- Most of ZDT, DTLZ6 and DTLZ7 have their optimum at a bound, which clipped trials hit exactly. DTLZ1 to DTLZ5 have it
  at the middle, which may favour moves to the centre.
- A child cost about 5 ms of CPU, with its evaluation. So fronts in `minimize` suit functions that take longer.

`python -m studies.fronts.arm 12 30 10000` has the planar arm with 12 joints and 30 by 30 cells, against the emitters of
pyribs 0.13. Our operator is iso+line with a step of any size; its constants were not tuned. Medians of 10 seeds:

| Cells, QD score | 200 | 2,000 | 10,000 |
|---|---|---|---|
| evoring | 112, 62.8 | 488, 375.4 | 684, 611.7 |
| Gaussian 0.1 | 90, 43.9 | 276, 169.8 | 486, 366.6 |
| Gaussian 0.5 | 114, 55.0 | 356, 227.8 | 600, 478.5 |
| iso+line | 110, 57.8 | 486, 356.4 | 642, 571.6 |
