# One search, however it is spread

A pruned search of 120 trials on eight peers with folders of their own did no better than random search. Each peer wanted 24 founders and got 15 trials. It pruned against its own few reports, and fitted its model to its own results.

## What was tried

Real processes on a busy machine: a quadratic in six floats, 27 slept epochs of 60 ms, 120 trials and eight workers. These are the best losses of all runs that were made.

| Setting | Children under way for each evaluator | Best losses |
|---|---|---|
| `minimize`, two batches | 1 | 0.015, 0.034, 0.064, 0.15, 0.25; and 0.052, 0.097, 0.13, 0.21, 0.49 |
| One peer with eight evaluators | 2 | 0.070, 0.11, 3.1 |
| Eight peers with the bulletin | 2 | 0.24, 1.0, 1.9, 2.9, 3.1 |
| The same, and a shared folder of rungs | 2 | 1.3, 2.0 |
| Eight peers with the bulletin, `lookahead = 1` | 1 | 0.039, 0.097 |
| **Eight peers with the bulletin, which chooses that by itself** | 1 | 0.015, 0.024, 0.079, 0.080, 0.12 |

The wrong guess was that sharing would be enough. It left a factor of 30, and a shared folder, which has no delay, did not close it. The rest was the queue: a narrow peer bred each child a whole evaluation before it began.
So while results are pooled for a model, an evaluation of 0.25 s or more has no child waiting behind it. Making `lookahead = 1` the default of every function would have made quick ones wait for each claim.

## The design

`peer/search/bulletin.py` keeps the latest 1,024 notes: results that have entered an open island, and lines of the rungs. Results arrive as migrants, so founders and the model's observations need no code of their own.
The live peers form a tree with 32 branches. Each swaps at most 64 KB of notes with the peer above it, 16 times in an evaluation, but at most four times a second and at least every 10 s.
At 2,000 peers that is three levels, 33 partners at most, and 16 MB of notes at the very most. Those are bounds by construction; 32 peers is the most that was measured.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Divide the founders by the number of peers | It leaves the rungs and the models apart |
| Broadcast each note | Messages grow with the square of the ring, and newcomers and partitions need a second mechanism |
| One hub | It would serve 2,000 peers. Up to 33 peers the tree is just that |
| Gossip with random peers | It needs a digest of all notes in each swap, and more rounds. With fixed partners two numbers say what is new |

It is off above 100 evaluations a second in the whole ring, and for a search that neither prunes nor has over two parents, such as pitch: that sends no message. Results are pooled only for the first 10,000 evaluations, so that sheltered groups can part afterwards. Neither limit was tuned.

Its cost, simulated, with weights of 100 bytes:

| Ring | Evaluations, without and with it | KB sent a second by the median peer | By the busiest |
|---|---|---|---|
| 8 peers, 0.5 s each, for 20 s | 318, 320 | 6, 13 | 7, 29 |
| 32 peers, 4 s each, for 40 s | 315, 322 | 2, 7 | 7, 55 |

## On other problems

`python -m studies.spread` runs simulated peers with the real operators and rungs, in ten dimensions and without CMA-ES. A cell is log10 of the best loss: the median and range of nine seeds at 100 evaluations, five at 1,000 and three beyond.

| Evaluations | Workers | Function | One peer | As many peers, without the bulletin | With it |
|---|---|---|---|---|---|
| 100 | 8 | ellipsoid | 4.83 (4.33 to 4.90) | 5.54 (4.78 to 5.84) | 4.44 (3.33 to 4.78) |
| 100 | 8 | rosenbrock | 2.35 (2.26 to 2.91) | 4.08 (3.41 to 4.56) | 2.69 (2.31 to 2.84) |
| 100 | 8 | ackley | 1.09 (0.99 to 1.24) | 1.29 (1.26 to 1.31) | 1.13 (0.84 to 1.22) |
| 100 | 8 | ellipsoid, pruned | 5.32 (4.62 to 5.74) | 5.40 (5.20 to 5.60) | 5.34 (4.80 to 5.44) |
| 100 | 8 | rosenbrock, pruned | 3.46 (2.74 to 4.23) | 4.23 (3.95 to 4.50) | 3.11 (2.76 to 4.05) |
| 100 | 8 | ackley, pruned | 1.27 (1.14 to 1.29) | 1.30 (1.28 to 1.30) | 1.24 (1.16 to 1.29) |
| 100 | 32 | ellipsoid | 5.47 (5.23 to 5.63) | 5.57 (5.22 to 5.89) | 5.57 (4.97 to 5.95) |
| 100 | 32 | rosenbrock | 3.19 (2.74 to 3.64) | 4.33 (3.76 to 4.57) | 3.41 (3.02 to 4.32) |
| 100 | 32 | ackley | 1.24 (1.16 to 1.30) | 1.30 (1.27 to 1.31) | 1.28 (1.24 to 1.29) |
| 100 | 32 | ellipsoid, pruned | 5.32 (5.19 to 5.88) | 5.78 (5.37 to 5.86) | 5.46 (5.24 to 5.80) |
| 100 | 32 | rosenbrock, pruned | 3.75 (2.72 to 4.19) | 4.23 (3.82 to 4.59) | 3.56 (2.89 to 4.12) |
| 100 | 32 | ackley, pruned | 1.28 (1.18 to 1.31) | 1.30 (1.27 to 1.31) | 1.27 (1.18 to 1.29) |
| 1,000 | 8 | rosenbrock | 0.79 (0.75 to 0.90) | 1.36 (1.19 to 1.48) | 0.74 (0.71 to 0.82) |
| 1,000 | 32 | rosenbrock | 0.90 (0.83 to 0.93) | 2.60 (2.35 to 2.71) | 0.93 (0.84 to 1.42) |
| 1,000 | 8 | rosenbrock, pruned | 1.05 (0.93 to 1.88) | 1.68 (1.67 to 1.83) | 0.92 (0.88 to 0.97) |
| 1,000 | 32 | rosenbrock, pruned | 0.98 (0.93 to 2.00) | 3.82 (3.07 to 3.86) | 1.05 (0.86 to 1.39) |
| 10,000 | 32 | rastrigin | -0.00 (-12.00 to 0.30) | 0.56 (0.27 to 1.03) | -0.00 (-0.00 to 0.30) |

At 100 evaluations on 32 peers, the ring's median is mostly on the worse side of one peer's.
The last column has both changes. With sharing alone, Rosenbrock at 100 evaluations gave 2.81 on 8 peers and 3.89 on 32, or 3.59 and 4.24 if pruned. One peer then gave 2.80 and 3.40, or 3.68 and 4.08, so it gains from fresh children too.

## What stays apart

- CMA-ES has one state for each machine.
- A result of over 16 KB travels only as a leader. The rungs still have its reports.
- A problem class with two parents and no pruning draws its founders on each peer.
