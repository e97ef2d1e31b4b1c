# A winner that was not just lucky

With a noisy fitness the archive keeps the luckiest draws. On a sphere whose optimum is 0, with noise of 1, `minimize` reported a loss
of -3.1 for a point whose true loss was 0.22. A fifth more evaluations did not help: they only buy more draws.

The ring now finds the winner itself: see [In the ring](#in-the-ring). The sections before that are about `evoring reevaluate`, whose method it took over.

## Beside the ring

Averaging repeats inside the archive would lower the best, against P4, and would need a second kind of entry, against P3. So the repeats
run in local evaluator processes and give a separate ranking. That needs no protocol code, and works on a stopped ring. The price is that
it uses one machine's cores, and that the search itself still breeds from lucky parents.

## Where to spend the repeats

`studies/optimize/noisy.py` replays each way 50 times on the leaders of 40 real searches, with 200 repeats and noise of 1. Cells are the
winner's mean true loss. They share their leaders, so their differences are surer than the ± 0.011 of each suggests.

| Leaders that take part | 8 | 16 | 33 | 66 |
|---|---|---|---|---|
| The same number of repeats for each | 0.157 | 0.162 | 0.175 | 0.177 |
| Racing: drop what is two standard errors behind | 0.154 | 0.155 | 0.164 | 0.176 |
| **Successive halving** | 0.154 | 0.151 | **0.145** | 0.148 |

Noise of 0.1 gives the same order. Leaders differ by much less than the noise, so racing seldom has grounds to drop one and comes close
to an even spread. Halving also needs no threshold. Its best field, 33, is the largest in which each leader gets one repeat in the first
round's share of the budget, and that is the rule.

## The winner's curse, twice

The first version ("Gather the history and the failures, and rank noisy leaders by repeated evaluation") left the archived draw out of
each mean, and we thought that enough. It was not: the repeats that pick a winner flatter it too. It reported -0.12 for a true 0.10, and
the truth was within two standard errors in 43 of 60 runs. Now the last 15% of the budget measure the winner afresh, and it is in 76 of 80.
The table of a close contest can therefore show the winner with a worse mean than the runner-up, whose mean is still flattered.

That first study found a gain of about half in true loss, and a better winner in 42 of 60 runs. [The second](#the-second-study) found
30%, and 48 of 80. Fewer repeats now go to choosing, and the islands' policy changed in between; we did not separate the two.

## The second study

The table gives the true loss on a sphere in 5 dimensions, whose optimum is 0, with Gaussian noise; and in brackets the loss reported.
Each cell is the mean of 40 calls of `minimize`, with its standard error. `python -m studies.optimize.noisy` repeats it.

| The noise's standard deviation | 0.1 | 1 |
|---|---|---|
| The best of 1,000 evaluations | 0.0115 ± 0.0018 (-0.31) | 0.216 ± 0.019 (-3.14) |
| The best of 1,200 | 0.0111 ± 0.0015 (-0.32) | 0.222 ± 0.025 (-2.98) |
| The winner of 1,000 and 200 repeats | 0.0079 ± 0.0012 (0.007) | 0.154 ± 0.013 (0.10) |
| Calls in which it was truly better than the best; worse | 18; 19 | 30; 9 |
| Calls in which its true loss was within two standard errors of its mean | 38 | 38 |

The gain is about 30% on average. With little noise the leaders hardly differ, and the winner is worse as often as it is better.

## In the ring

`reevaluate` was a command that one had to know of. A run of a LunarLander policy (a network of 2,132 weights, one episode for each evaluation) reported +296 for a policy that scores about -250. `status`, the end of
`run` and the export all named it, and one such draw met `target_fitness`. So the repeats moved into the ring, and `best`, `top` and P4 stayed as they were.

### The state

| Design | Why not, or why |
|---|---|
| Counts of 1, 4, 16 ... repeats replace a result in the archive, and order `top` | It changes what P1, P3, P4 and P8 mean, and every peer must hear of each replacement. Not built |
| A set of named batches that only grows, bounded by a rule | Any peer can add to it. But the figure needs batches that chose nothing, so there must be a moment of choice which all agree on, and the set does not give one. Not built |
| **One value in the register, of which the later wins** | A hub plays a round and writes the next value. Two hubs cost a round, and which one's counts depends on no score |

The register already survives what the best survives, is in every backup's inventories, and is what the finish reads. So crashes, partitions and the finish needed one field and one condition, and a restore one merge.
The value holds at most 64 arms while a contest is under way, and the winner's structure.

The winner's record is pinned in the archive, as a submit is, before it is measured. A copy on every peer, as of the best, would have needed its own way into lookups, seals and imports. The price is an entry for good for each winner,
outside the disk budget. So contests are at least 5% of the run apart, which makes under 130 of them in 10^9 evaluations.

A repeat is a request of the machine's check, not a job. So it was already in no spool, count, claim or rung, and had checkpoints of its own. The history shows it as a check.

### What we got wrong

- **The share.** We began with 4% of the evaluations, spread over all evaluators, in contests of 20 repeats and up. But a machine's repeats stand only after [a test for a shift](shifts.md), of about five draws.
  On paper that came to 6% at 10,000 evaluations, and to four times the repeats on 600 peers of one core. Now the share is 3%, a peer gets one batch of at least 40 in a round, and a small contest has fewer rounds.
- **The hub.** At first it had to have caught up. One on a full disk might never, and would have held up the finish. Now each step begins with a read from a majority.
- **Liveness.** If no process lives as long as a repeat takes, no hub lives to give up. So each new hub first counts itself in the register, and the tenth ends the contest.
- **The watchdog** would have called a last contest of over a minute a stall, and advised a restart.
- **The simulator's noise** was seeded by the process and the time, so repeats that began together would have been equal.

### What a second model found

- **A stale winner.** A run is allowed 128 repeats from 1,280 evaluations up to 4,266. So `minimize` with 1,300, resumed to 4,000, had none left and returned the same point, at 0.047 where single draws with noise of 0.01 had reached -0.013.
  A wide ring with slow evaluations, which skips its last contest, could likewise end a run of 5,000 with the winner of evaluation 800. Now a continuation has repeats of its own, a winner calls for a contest once the run has doubled,
  and the last contest is held in two rounds, however slow, if the run has grown by a quarter or its end has cut one short. The checker's bound on repeats therefore grows by 128 for each continuation.
- **Parents that the structure does not name.** A child that went on from `parents[0].weights` was repeated without them, and weights that score 11 were reported at -0.07 +/- 0.05. A repeat now gets an empty sequence that notes any look at it.
  That errs on the safe side: a problem that only logs its parents gets one draw as its answer, until it has `rescore`. Real parents are mostly gone by then, and stand-ins would change the score.
- **Cached scores.** A function that keeps to its first draw in each process was "measured" at 2.36 with an error of 0, for a true 0. The baseline had already found that out, and such a run's answer is now one draw.
  A new process for each repeat would be right too, but costs a constructor each time.

### Choices that were not measured

- A contest may replace the winner by a worse one, and its fresh figure then shows that. Keeping the better of the two figures would choose by them. The last winner instead enters with its old mean, and is not dropped before the last choice.
- A target needs the mean less two standard errors, since the run looks at many means. The last contest then measures anew if the budget allows, so the final figure can be below the target.
- Entrants are the top of the leaderboard. Under noise that differs between structures, those are the wildest, and a steady one further down is never tried.
- The last contest may take as long as all evaluators would need for its repeats, or 10 s. A wide ring with slow evaluations may therefore end with a recent winner from during the run, or with one draw.

### Numbers

LunarLander-v3 of Gymnasium, with Gaussian mutation of the weights, by `evoring run` with one peer on four shared cores. A true mean is that of 600 further episodes for a winner, and of 100 for a best.

| 20 runs of 4,000 evaluations | Reported | True |
|---|---|---|
| The best | +262 | -187 |
| The winner | -129, with a standard error of 19 | -133 |

All 20 winners were within three standard errors, the worst at 2.1. Those errors averaged 0.09, with a deviation of 1.02. The winner was truly better than the best in 14 runs, by 54 ± 17 on average.

In two runs of 75 s on two peers it was the worse, at -127 against -95 and -73 against -45, with reports of -135 ± 12 and -48 ± 14. So the figure is honest, but the choice among lucky leaders is modest: the search itself still breeds from single draws.
The second of those had the tests for shifts. It made 22,321 evaluations, and 4.2% more for repeats, tests and the baseline together.

`tests/peer/test_winner.py` has the same claims for Gaussian noise in the simulator: 19 of 20 seeds, and under 5% of 20,000 evaluations. With noise forced on them, 24 named scenarios and 58 random ones passed the checker; 17 of those were long enough to show a winner.
