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

## A tester's finds

| Find | Cause | Outcome |
|---|---|---|
| An export lacked `array.npy` | The problem writes that file, and `--no-verify` runs none of its code. Nor can the folder of a call load it. `weights.bin` was the same, byte for byte | No loss. The manual says so |
| An export has more than 64 entries | 2,039 after 45 s on three peers. Leaders are archived as the disk budget allows, and stay when they are displaced | As designed. The manual says so |
| Steps too small for float32 | From 1e6 with a scale of 0.01, every sample was the start, and all 64 leaders tied | Refused |
| A tiny `scale` | The spread never grows beyond its attempt's, and an attempt that gains never ends | Open |
| A slow start without noise | The mean's steps have full length, so it first moves away from a good start. The spread halves only after a window with no gain | Open |

On a sphere of 1,200 numbers, from 1 away in each, the centre's loss after 10,000 evaluations is 0.14 with the default scale of 0.17, 0.61 with 0.01, 0.96 with 0.001, and 8 with 3. From 0.001 away, a loss of 1e-6, it is 0.021 with the default, and 1.9e-7 with 0.0002.
Both need the spread to follow the path of the mean, as in CMA-ES. That changes every search without noise, and has not been tried.
