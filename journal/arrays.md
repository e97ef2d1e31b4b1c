# Arrays

## The problem

A space had at most 2,500 parameters, because a structure is JSON of at most 64 KB, and it goes everywhere: into each row of the history, each saved state while it waits, and the register that a majority confirms.
A network of 2,132 weights took 45 KB of decimal digits, each of which Python parsed and checked in every evaluation.

## Options

| Where the numbers are | Verdict |
|---|---|
| In the structure, with a higher limit | 250,000 numbers at 600 evaluations a second would write 800 MB of history a second, and put a megabyte into every vote. Not built |
| A chain of seeds from the start, as in deep genetic algorithms | Small, but reading a candidate costs its whole ancestry, and for a [distribution](one-distribution.md) every score of the run. Not built |
| A structure that names a stored base | A listed candidate would depend on another blob, which archives, repair, backups and forks would all have to keep. Not built |
| A structure that names its parent, and the numbers as the result's weights | Chosen for large arrays |
| Base64 in the structure | Chosen for up to 1,000 numbers |

The fourth is what a problem that inherits weights does already. So repeats, the winner, exports and backups needed nothing new: `FunctionProblem` has a `rescore`. A loser stores no numbers at all.

Its price is that the history has no numbers, so `points` and `start_from` refuse large arrays, and a resumed call compares the function only on the best and on results without a parent.
That is why small arrays stay in the structure. They also get an axis for each number, so every operator and model works on them. An axis without both bounds is stretched by `t / (1 - t²)`, which is nearly linear within eight scales of the start, and reaches any value.

Large arrays are stored as float32, and the function gets those very numbers as float64, so a result scores exactly as listed. Bounds are rounded inwards, since float32's 0.1 is above 0.1.
A recipe says nothing of bounds, so the numbers themselves are checked. At first they were not, and the best of a fork with bounds of ±0.01 was an imported result with a weight of 0.24.

## Fewer leaders

While a search improves, most results are among the best 1,000 so far, and each would write its weights three times. A run with large arrays therefore keeps 8 to 64 leaders by default, and one island of that size.
