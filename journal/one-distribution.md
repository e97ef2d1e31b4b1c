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

**At first, real processes showed no gain on the lander.** Five seeds of each ran in turn for 55 s, on four cores that other work shared. Each made 12,000 to 27,000 episodes.

| | Reached a held-out return of 150 | The last answer's return |
|---|---|---|
| `maximize`, by its winner, from the call's start | 1 of 5, at 40 s | 249, 2, 8, 16, -34 |
| The usual strategy in a process pool, by its mean | 2 of 5, at 28 s, 17 s | 12, 215, -124, -51, 200 |

The cores were evaluating for 91 to 95% of the time, against 19% before. The serial model flatters: it looks at the centre every 2 s and takes the first pass, while a winner changed only five times in a run, and so is up to a third of the run old.

## The lander

Five seeds tell nothing where one seed takes 4 s and the next never lands. So we wrote a throwaway lander in C, as one rigid body, which is 250 times as fast. Its first version lacked the spin that the legs give at the start, and taught
policies that crashed in the real one. With it, four fixed policies scored within 15 of their real returns, and evolved ones landed in both. Its clock charges 65 µs for a step, on four cores. The example's pole and `policy` guarded against tuning to one problem.

Figures are medians of 16 to 48 seeds (4 to 8 for `policy`): seconds for the lander, and thousands of evaluations for the others. *Lag* is the age of a result, in generations of 32.

| Each row changes one thing | Lander | Pole | `policy` |
|---|---|---|---|
| The usual strategy | 59 | | |
| As it was: 133 samples under way, a lag of 4 | 30 | 34 | 10 |
| 33 under way, a lag of 1 | 24 | 12 | 11 (lag 2) |
| And every step has its full length | 11 to 14 | 14 | 11 |
| And the centre is an average of the last sixteenth | 15 | 14 | 7 |

- **The step was shorter than we thought.** Its formula assumed independent ranks. But the two of a pair share their noise, or tie, so their ranks are close, and the step shrank most on the plateau where the lander never fires. Now the pairs' gains are scaled to a fixed length.
- **The average** begins only after two results for each number, so a large network pays for the doubled state late or never. Without it, the full steps had cost `policy` on 64 simulated cores 203 s, against 158 before. With it that is 124.
- **What did not help** the lander: momentum (47 against 24), weight decay (27 to 59), a smaller start, weights that favour the best samples, one seed for a whole generation, a cap on the mean's length, a spread that grows with it, and shrinking the mean while pairs tie (14 of 16 seeds never landed).
  Ranking the pairs' differences was as good as the full step, but worse if they share no noise. A quicker decay helps `policy` as much as the average, but takes the pole from 14 to 21.
- **Without noise,** we tried to shrink the spread while the two of a pair score alike. A small regression then ended at 0.002 in place of 0.17 after 3,000 evaluations, but the pole with a fixed start reached 0.55 in place of 0.70. It is not built.

**The winner was the other half.** In a real run it changed after 2, 8, 14 and 34 s. Now, while the samples do better than ever, the centre is [measured without rivals](#the-centre-and-the-winner) about every 530 evaluations.

`python -m studies.optimize.lander`, on an idle machine of 32 cores, with eight searches at once on four cores each, old and new in turn:

| Seconds until the answer has a held-out return of 150; 50 at most | Median | Each run |
|---|---|---|
| The usual strategy in a process pool | Over 50 | 7.5, 15.5, 35, 47, and 5 that missed |
| Before | Over 50 | 40, 46, 47, 48, and 11 that missed |
| After | 27.7 | 3.7 to 43, and 1 of 15 that missed |
| After, if pairs do not share their seed | 21.7 | 11 to 22, and 3 of 9 that missed |
| 32 cores as four machines, one killed after 2 s; a queue of 2 samples for 8 evaluators | 8.0 | 6.1, 6.2, 6.4, 9.6, 11.4, and one over 12 |
| The same, with 20 ms of samples for each evaluator | 7.0 | 6.0, 6.0, 6.3, 7.8, 7.9, 9.6 |

That is 3.9 times as soon, **just short of four,** and six runs cannot tell the two apart. With 24 cores left, the limit is about 6.5. Winners come 1 to 2 s apart, as the hub hears of the others' evaluations once a second, and results are a generation older than on four cores.
A short queue has its price: with evaluations of 6 ms on four busy cores, 5 samples under way kept them 51% busy, and 33 kept them 72% busy.

**The test of the example** had lost its demand that the network learns. In the model, the earlier strategy left at least 5 of 200 seeds under 0.15 after 4,000 evaluations, and one at 0.11 after 8,000, on a plateau where the cart leaves the track.
Now the worst of 200 is 0.25 after 4,000 and 0.35 after 8,000. The test makes about 11,000, and demands 0.25 of the exported network's own episodes.

## 100,000 weights

`python -m studies.speed.functions weights` burns 50 ms for each evaluation. On 32 idle cores that work was 73, 74 and 79% of all time, so **the aim of 90% is missed.** The peer took 114 MB.

| Where the rest goes | Points | Measured by |
|---|---|---|
| Storing the samples that lead | About 10 | 32 sleeping evaluators on four cores: 77%, and 88% if the function is pure noise, so that few lead |
| Making a sample's arrays | 2 | 1.1 ms, alone |
| Repeats and their tests | Up to 4 | Their budget |
| The peer, which has no core of its own, and the start | The rest | |

While a search climbs steadily, each generation beats the last, and even 8 leaders turn over all the time. Each is 400 KB, which is written, synced and soon deleted: in the peer's profile, those calls were a third of all samples.
A leader that stayed a recipe until it had lasted some seconds would save that, but would need its generation to be kept and copied, which [we avoided](arrays.md).

## The centre and the winner

The centre is better than its samples, but its one draw is seldom among the leaders. So the hub evaluates it now and then, and archives the latest for each contest, against two leaders and the last winner. At first it won, and the contest then gave up, since only a leader could be pinned.

On `policy` at 600 cores, the centre is at its target after 15 s, but a client read such a winner only after 73 s. A round asked two peers for 40 repeats each. With two rounds, and 16 repeats for each peer, it took 45 s, and with 8 it took 38 s.

Now a centre needs no rivals while the median of the samples is higher than at any earlier such time. That choice uses none of its repeats, so one round of at least 12 measures it without bias. Such rounds take at most three quarters of the same budget.
Once the samples stop improving, and at the end, contests are as before, so a winner outlasts an attempt that begins anew. `policy` at 600 cores now takes 31 s (27 to 37, five seeds).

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

Seconds to the target for the simulated peers, as the median and range of 8 seeds:

| | 0.5.0 | Now | Now, if no record is repeated |
|---|---|---|---|
| `f10-10`, 8 cores | 77 (62 to 189) | **87** (75 to 185) | 76 (66 to 162) |
| `f8-200`, 8 cores | 360 (281 to 599) | **417** (370 to 559) | 349 (272 to 487) |
| `f10-10`, 64 cores | 24 (21 to 27) | 25 (23 to 32) | |

**On 8 cores these are 13 to 16% later, and the distribution is not why:** `f8-200` has none, and both gaps close without the [repeats of records](repeated-records.md), which take the place of children while a search improves all the time.
The clock here stops at the evaluation that meets the target, but for the first row's last two figures, which wait for a client's read. That read adds about 6 s on 64 cores.
With five seeds and a client's read, `f8-200` takes 90 s on 64 cores, as in 0.5.0, and 52 s on 600 (three seeds; 47 in one before), and `f15-40` takes 551 s and 86 s, against 856 and 120.

If evaluations are nearly free, it [draws whole generations at once](budgets-of-time.md#whole-generations).

The model of the peer hid one bug. An answer that only asked for more scores held a `range`, which cannot be encoded, so real peers lost those scores and took 5 s for a generation. A test now runs CMA-ES on simulated peers and allows no failure.
