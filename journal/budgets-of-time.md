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

**The aim of 10,000 a second is missed.** The model keeps winning on a sphere until it has converged, which takes the first three of the ten seconds.

**The ridge got worse.** We blamed the measure of gain, and then gave CMA-ES a fifth of the children in place of 3%. Neither was the cause.

A first evaluation waits for three interpreters in turn: the caller's imports, the launcher and the peer. The caller's last import now overlaps the launcher's start. Only a peer that starts beside the launcher would gain much more.

## Whole generations

A trace showed that the ridge is solved by CMA-ES alone, at a pace that depends only on its generations: about 25 a second, of 16 points each. Its samples waited in the islands' queue, came back up to four generations late, and were dropped.
With `method="es"` it had ten times the samples and still stalled at 3.8. If evaluations are free, the cost is the round trip through the peer, so a generation should be large, and drawn at once.

| Each row adds to the last; 4 busy cores, one or two runs | The ridge |
|---|---|
| As it was | 18 to 48 after 8 s |
| A generation of 32 is drawn at once, and only so many children are under way | 0.1 |
| Orders of at least 3 ms, where most had been of one child | 0.003 |
| Generations of 64 | 0.0002 |
| `cmaes` is loaded without scipy, which had stopped each worker for its first sample; a brood is decoded as it is used | 0.00001; the whole call to 0.01 takes 18.7 s |
| The islands keep 3 children under way for each core, in place of filling the samples' room | 14.1 s |
| The model takes two further steps after each generation | 10.7 s, of which about 5 are the start and the end |

In a serial loop, 0, 1, 2 and 4 further steps took Rosenbrock 165, 96, 73 and 65 generations, and the ridge 150, 84 and 66. With 4, half of the runs went astray.

Two wrong turns:

- **Deleting the slices,** and using the islands' model only for each worker's first 96 children. A sphere of 100 floats then ended at 7e-4, against 3e-8.
- **No model for CMA-ES, with the islands filling its room.** That solved the ridge on idle cores in 12.2 to 15.0 s, but Rosenbrock took 8.1 to 14.0 s, against 6.1 to 13.9 in 0.5.0. The last two rows answer that.

`python -m studies.speed.functions free targets`, on 8 idle cores, in turn with 0.5.0, six runs each. This is the design of the second wrong turn:

| | 0.5.0 | After |
|---|---|---|
| Evaluations a second | 837 to 985 | 4,339 to 5,564 |
| Sphere to 1e-8, the whole call | 2.3 to 2.7 s | 2.3 to 2.7 s |
| Rastrigin to 0.5 within 12 s | 1 of 6 | 4 of 6 |
| The ridge to 0.01 within 12 s | None; 14 to 250 | All |

With the last two rows, in three runs each, of which the first pair had a busy host:

| | 0.5.0 | As built |
|---|---|---|
| Evaluations a second | 451 to 734 | 3,306 to 5,183 |
| Rosenbrock to 0.001, the whole call | 11.5, 8.1, 8.8 s | 10.9, 8.6, 9.8 s |
| Rastrigin to 0.5 within 12 s | None | 2 of 3 |
| The ridge to 0.01 | None; 92 to 140 | 9.6 to 10.9 s |

So Rosenbrock is within 0.5.0's range, with a median that is a second later. On 4 busy cores it took 9.9 to 11.5 s, against 12.6 to 17.4.

**The rate is bound by the peer.** It used 90% of a core while the workers used 41%. A converging search makes nearly every result a leader, which is sealed, ranked and written to the archive, and a short queue makes orders small.
A deep queue gives more evaluations and a later answer, so we did not go for the aim of 10,000.
