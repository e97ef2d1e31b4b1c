# Explaining a search

A ring kept fronts and niches, but showed them only as tables. The dashboard's one scatter had only the leaders, which say little about a parameter: they are the
results in which it is already right. Charts of parameters need the history, and that can have millions of rows.

## One set of cards

The dashboard and `evoring report` inline the same scripts. All analysis is in the browser, so a peer imports no numpy and a report needs no plotting library.
Dots are one SVG path and the grid is a canvas, so the number of elements does not grow with the data. A front of three or four objectives is a chart for each pair, which needs no second kind of chart.

The report's data is JSON in a script element, with each `<` escaped. Its policy allows no connection and no markup from strings.

## The sample

Decoding takes 2.5 µs a row, so reading ten million rows for a reservoir would cost a peer 25 s of CPU and 1.2 GB of traffic for each refresh. Files list their rows, and so do frames.
The sample therefore picks files, then frames, then rows, each in proportion to size. Even steps through the files were the first design. Files sort by time, so peers take turns in that
order, and a step can meet the same peer every time. Each stratum now has its own random draw.

One run of each, on synthetic rows of ten floats that were already in memory:

| Rows | A peer's sample, CPU | A report's sample, CPU |
|---|---|---|
| 1 million | 0.52 s | 1.2 s |
| 10 million | 0.57 s | 1.3 s |

A peer yields after each frame, pays from the clients' budget, and keeps the answer (0.6 MB) for 100 times its cost. The price is that rows come in clusters, so a long history's sample tells less than 2,000 independent rows would.

## Which parameters matter

The simplest measure is the variance between bins of one parameter. It misses interactions, and a search moves all parameters together. A throwaway probe compared it with the forest, on
900 evaluations of a search in which `beta`, which only one optimizer has, and `idle` do nothing:

| Share of | Bins, with absence as a value | Forest |
|---|---|---|
| `beta` | 11.5% | 0.3% |
| `idle` | 2.3% | 0.3% |

So the page fits 32 extremely randomised trees, and permutes each parameter in held-out results. It fits ranks, or a few diverged trainings would be all the variance.
A result that lacks a conditional parameter borrows a random value of it, so that the choice above keeps its credit.

For independent parameters the shares should be Sobol's total indexes of the ranks, normalised. `tests/web/test_explore.py` computes those with Jansen's estimator from 100,000 points:

| Function | True | The page, from 2,000 results |
|---|---|---|
| Ishigami, with three idle parameters | 38.9, 46.1, 15.0 | 37.3, 49.1, 13.5 |
| exp(4a + 2b + c), likewise | 77.7, 17.8, 4.4 | 77.9, 18.2, 3.8 |

No idle parameter got 0.1%. For pure noise the card ranks nothing.

## In the browser

In Chromium on shared cores, one run of each, with the time to write the file: 2,000 results of 10 parameters open in 2.2 s (the browser's first page), and of 100 parameters in 1.0 s.
A full grid of 100,000 cells with all structures (18 MB) opens in 1.2 s, and a click takes 0.36 s. The dashboard's polling of such a grid was not measured; it asks every five minutes.

A screenshot showed what no test had: the comparison's headings stood one column to the left, since a rule hides empty quiet elements.

## Optuna

`to_optuna` walks the space, so it has the true bounds and scales, which the page must guess from the values. Optuna allows a name one kind of distribution, and two options may each have a `size`,
so a name includes its option. It also tells choices apart by equality, so `1` and `True` get numbered labels. A stepped float is given as continuous, since Optuna would cut a range that its step does not divide in decimals.
The history has only a pruned trial's last report, so plots of intermediate values show one point for each.
