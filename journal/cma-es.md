# CMA-ES beside differential evolution

## The problem

On the BBOB suite, the [island's operators](operators.md) lost to plain CMA-ES by up to a thousand times on five functions: sharp ridges, plateaus and rugged valleys. With 1,000 evaluations in 10 dimensions
they also lost to CMA-ES with a quadratic model. An island keeps only its winners, and so cannot learn from the steps that failed.

Figures are the share of COCO's 51 targets that was reached, in percent, over the 24 functions. All tuning was in one process, on instances 101 to 103. A function that happens to be solved
moves a single instance by 3 points, so small differences below mean nothing.

## The strategy

The library `cmaes` adapts the distribution. We chose it over pycma, whose model asks for results one at a time, because its whole state is a few arrays. We added a model, since plain CMA-ES is far behind the island at first.

| CMA-ES alone, 10 dimensions, 1,000 evaluations; each row includes those above | |
|---|---|
| Plain | 18 |
| A kernel model ranks the rest of a generation, once Kendall's tau is 0.85 | 23 |
| A threshold of 0.65, a smaller first step, and a model of the points as they were evaluated | 38 |
| Points beyond a bound are clipped and ranked lower, and no longer reflected | 42 |
| Orthogonal steps; generations half as large again; a Matérn kernel without its quadratic part | 48 |

By themselves the last three gave 45, 43 and 43. Reflection was a mistake: a mean that has crossed a bound sees the valley mirrored, and the rotated ellipsoid was then mostly not solved.

## Who gets the next child

| Both together, one worker | 10 dimensions, 1,000 | 40 dimensions, 10,000 |
|---|---|---|
| The island alone | 30 | |
| Shares by each operator's recent gains in the best | 29 | |
| A fixed 85% for CMA-ES | 37 | |
| By gains, but the first run gets more while its model saves evaluations | 40 | 24 |
| And 60% for a run that would catch up before the search has doubled | | 25 |

**Credit for gains alone does not work.** CMA-ES starts behind, so it gains nothing, gets the least share, and stays behind. An island that has collapsed also keeps finding tiny improvements, which look large beside its own spread.
Giving the model the island's members to start with did not help (38 against 40).

## Many workers

We nearly shipped a version that was tuned with one worker. With 16 results under way it was far worse than no CMA-ES, since a generation then takes a whole round of the workers.

| 10 dimensions, 16 workers, one instance | 300 | 1,000 | 3,000 |
|---|---|---|---|
| The island alone | 15 | 27 | 44 |
| As tuned for one worker | 10 | 17 | 29 |
| The model takes a further step for each late result, up to 16, with larger generations | 14 | 24 | 38 |
| One for every two, up to 8 | 11 | 25 | 42 |
| One for every four, up to 4 | 11 | 23 | 50 |

We kept the last, and CMA-ES now waits for 96 results for each worker, so small and wide searches are as before. On an instance that we had not tuned on, 16 workers then reached 62 after 10,000 evaluations, against 54 without it.

## On other instances

`python -m studies.optimize.bbob`, on instances 1 and 2, was well below the tuning figures, and showed a loss in 40 dimensions:

| | 10 dimensions: 1,000 | 10,000 | 40 dimensions: 1,000 | 10,000 |
|---|---|---|---|---|
| IPOP-CMA-ES from pycma | 16.2 | 56.4 | 4.0 | 20.3 |
| The island alone | 27.0 | 48.3 | 13.2 | 19.9 |
| Both, with CMA-ES starting after 10 results for each axis | 34.4 | 59.6 | 11.7 | 22.3 |

So CMA-ES now waits for as many results as the square of the dimension. It had also been left out whenever an island's members all tied, which is just where it helps on a plateau. We did not measure the two changes apart.
Then `minimize` itself ran with one worker on instances 3, 4 and 5, which nothing had seen, in turns with 0.3.0:

| | 10 dimensions: 1,000 | 10,000 | 40 dimensions: 1,000 | 10,000 |
|---|---|---|---|---|
| 0.3.0 | 26.1, 27.6, 30.6 | 50.7, 46.6, 47.0 | 13.0, 13.8, 13.8 | 21.2, 23.4, 20.4 |
| `0aafbfad` | 41.6, 38.4, 42.1 | 64.1, 61.8, 61.4 | 13.4, 13.5, 12.7 | 22.5, 24.8, 21.0 |
| Its mean; the target | 40.7; 37 | 62.4; 62 | 13.2; 14 | 22.8; 25 |

**Both targets in 40 dimensions are missed,** and the second in 10 is met only within the spread. A model of 120 points cannot fit a quadratic of 861 terms, and a larger one costs the cube of its size.
Separable functions pay for the gain, since the island has fewer children: the separable ellipsoid in 40 dimensions ends near 0.1, where 0.3.0 reached 1e-5.

## In 0.6.0

CMA-ES is now [the ring's distribution](one-distribution.md#cma-es). Each release ran its own `studies.optimize.bbob` on instances 3, 4 and 5, once each.

| | 10 dimensions: 1,000 | 10,000 | 40 dimensions: 1,000 | 10,000 |
|---|---|---|---|---|
| 0.5.0 | 41.3, 37.8, 37.3 | 67.2, 61.7, 62.8 | 13.5, 13.9, 13.9 | 21.4, 21.9, 22.6 |
| `4ad5d919` | 42.0, 40.0, 45.3 | 68.5, 62.4, 62.5 | 13.5, 13.9, 12.4 | 22.0, 22.5, 22.1 |

Three means are higher. The fourth, in 40 dimensions after 1,000, is 0.5 lower, all of it on one instance. That is under 1,600 results, so before CMA-ES begins, and it was not traced further.

## Where the state lives

`breed` had no state, and sees no losers. We did not build two other designs. A state in each worker would learn from a share of the results only. A log that every worker replays would fit each model once for each worker.
So the workers of a machine share two files, which are a cache. A worker that finds them locked breeds from the island, so a stopped worker stops nobody.

Each machine therefore ran its own CMA-ES, and a ring of many narrow machines gained less from it than one wide machine. Since 0.6.0 the files are gone, and the ring has [one distribution](one-distribution.md).
