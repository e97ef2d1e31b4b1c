# One distribution for the ring

## The problem

On a lunar lander with 2,132 weights, `minimize` reached no useful policy, where a plain evolution strategy did. Islands keep only winners, and in a noisy search those are lucky draws. A strategy learns from every score, but needs one state that all cores draw from.
CMA-ES had the same need, and met it with two files on each machine. So a ring of 75 machines ran 75 small strategies, and a rotated ellipsoid in 40 dimensions took over 1,441 s on 64 cores.

## The protocol

`peer/distribution.py` has the reasoning. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a peer, which has no numpy, gets a sample or an update | An order to breed, whose first parent is the question. Workers, their queue and the simulator are unchanged | An evaluation: it would enter the spool, the history and the checks. A new kind of job: it would touch every part of the workers |
| What is sent to all | The whole state, as one record | Only the mean, with the optimizer's state at the owner: then a takeover needs a second kind of copy. Without Adam (below), the state is little more than the mean |
| Where it is saved | In every peer's own state, which P2 already covers | At the owner and its successors, by a new service |
| How backups carry it | In the seal itself | By its ref, like a member: it changes with every commit, so it may be gone before it is fetched |
| Who wins after a split | A descendant; else the better recent scores, unless one branch has at most two generations | The higher step: a lone peer with quick failures could outrun the ring. Paxos: the smaller side must go on |
| Claims for samples | None, as each is a random draw | |

An owner whose evaluator is held or hangs is alive, so no other hub takes over. It passes its scores on. At first it passed each batch to a random peer, and then several peers made rival generations slowly. It now passes them to the next.

## OpenAI-ES

Tuning used a serial model with late results, on the lander, on `policy` of `studies/answer`, and on a sphere. Figures for the lander are CPU seconds to a held-out return of 150, on a busy machine. Its seeds differ widely, so only large differences mean anything.

| Lander | Seeds that reached it within 100 to 110 s | Their seconds |
|---|---|---|
| The usual settings: spread 0.05, Adam at 0.02, 64 a generation | 0 of 4 | |
| Spread 0.1, steps of 2√(results / numbers) spreads | 1 of 4 | 82 |
| The same, from zero in place of a random step | 0 of 4 | |
| The same, with a momentum of 0.7 | 2 of 4 | 58, 68 |
| Spread 0.175 | 3 of 6 | 38, 38, 74 |
| Spread 0.175, steps of 4√ | 3 of 6 | 25, 29, 37 |
| Spread 0.175, steps of 8√ | 4 of 6 | 25 to 63 |
| Spread 0.35, steps of 4√ | 5 of 6 | 42 to 94 |
| Spread 0.1, grown while pairs tie | 0 of 6 | |
| As built, within 150 s, with 100 results late | 7 of 8 | 60 to 148 |
| The same, if pairs do not share their noise | 5 of 8 | 8 to 147 |

- **No Adam.** With ranks and mirrored steps, every coordinate's estimate has about the same variance, so Adam's second moment is a constant. Momentum did not help on `policy`, and late results already act like it. Leaving both out makes the state a third as large.
- **The spread matters most,** and depends on the network. The default is the array's size to the power -1/4, which is near Glorot's for a square layer.
- **Steps.** 4√ wins early. `policy` needs it to shrink later: with a spread of 0.2 it took 33,000 evaluations if the decay was four times as slow as now, and under 8,000 if twice as quick. With 700 results late, a full step took 41,000 and one divided by √(1 + age) about 10,000.
- **Averaging the means** for the centre gained at most 1.5 times on `policy`, lost a little with many cores, and would double the state. It is not built.
- **Signs in place of normal numbers** make the step of a large array. They come from the bit generator's raw stream, which numpy keeps stable, so machines with other versions agree.
- **Attempts.** About one lander seed in four falls into "never fire", where every sample ties; the first real run did. Growing the spread only pushed the mean deeper into it. So an attempt that ties, or has long stopped gaining, gives way to a new one.
- **Without noise,** the spread halves when a window of results is no better than the last. A sphere of 2,000 numbers then reaches 1e-6 in 135,000 evaluations.

**On real processes the lander's gain is not shown.** Five seeds of each ran in turn for 55 s, on four cores that other work shared. Each made 12,000 to 27,000 episodes.

| | Reached a held-out return of 150 | The last answer's return |
|---|---|---|
| `maximize`, by its winner, from the call's start | 1 of 5, at 40 s | 249, 2, 8, 16, -34 |
| The usual strategy in a process pool, by its mean | 2 of 5, at 28 s, 17 s | 12, 215, -124, -51, 200 |

The cores were evaluating for 91 to 95% of the time, against 19% before. The serial model flatters: it looks at the centre every 2 s and takes the first pass, while a winner changed only five times in a run, and so is up to a third of the run old. We did not trace whether that explains all of the gap.
Next would be longer runs on a quiet machine, and contests that follow a centre more closely.

With 100,000 weights and a slept 50 ms, 32 evaluators on four shared cores were 74 to 82% busy, and the peer took 134 MB. Much of its work was syncing the bundles of kept samples.

## The centre and the winner

The centre is better than its samples, but its one draw is seldom among the leaders. So the hub evaluates it now and then, and archives the latest for each contest, against two leaders and the last winner. At first it won, and the contest then gave up, since only a leader could be pinned.

On `policy` at 600 cores, the centre is at its target after 15 s, but a client read such a winner only after 73 s. A round asked two peers for 40 repeats each. With two rounds, and 16 repeats for each peer, it took 45 s, and with 8 it takes 38 s.

## CMA-ES

The strategy, its model and its share of the children are [as they were](cma-es.md). What is new is that results come late from many cores. Seconds to the target on `f10-40`, in a model with 0.3 s of delay, for two seeds:

| CMA-ES alone | 64 cores | 600 cores |
|---|---|---|
| The model takes extra steps for late results, as before | Never: the spread grew without end | |
| Only if it has half as many points as the dimension's square | 412, 468 | |
| No model, and late results are dropped | 695, 728 | |
| No model; late results are ranked with the others | 437, 465 | |
| The same, and a quarter of a generation must be timely, not a half | 339, 346 | |
| The same, with generations as large as the cores | 303, 309 | Over 250, with the model |
| Generations of 60, which select among all that have come | | 154, one seed, with the model |

**Our wrong guess was that generations should grow with the cores.** At 300, the spread grew to the size of the box and stayed there. Now a first generation has at most 64 points, and further cores only select harder.
A central CMA-ES that waits for whole generations takes about 550 s and 170 s.

With 100 results under way on a sharp ridge, the model's extra steps led the run astray: it ended at 0.75, and at 2e-7 without them. Yet they solve an ellipsoid. The model is now judged only after one timely result for every 16 in all, and both are solved.

COCO's shares did not fall (`python -m studies.optimize.bbob`, the same instances on both sides):

| Dimensions, workers; instances | Before: 1,000 and 10,000 evaluations | After |
|---|---|---|
| 10, 1; 4 | 37.0, 63.8 | 39.4, 64.3 |
| 40, 1; 2 | 13.2, 21.2 | 13.4, 23.7 |
| 10, 16; 2 | 29.9, 62.4 | 29.2, 65.1 |

On 8 simulated cores, `f10-10` took 105 s (71 to 186, seven seeds), against 84 s (62 to 194) in 0.5.0.

With a budget of time and evaluations under half a millisecond, CMA-ES gets a fixed fifth of the children. With 3%, a free sharp ridge ended at 8 to 93, against 0.2 to 24 before. A fifth gives it about as many samples a second as it had then. Its gain was not measured on a quiet machine.

The model of the peer hid one bug. An answer that only asked for more scores held a `range`, which cannot be encoded, so real peers lost those scores and took 5 s for a generation. A test now runs CMA-ES on simulated peers and allows no failure.
