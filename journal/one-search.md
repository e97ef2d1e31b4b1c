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

## What stays apart

- CMA-ES has one state for each machine.
- A result of over 16 KB travels only as a leader. The rungs still have its reports.
- A problem class with two parents and no pruning draws its founders on each peer.
