# Long evaluations

## The problem

Whatever was in flight when a batch slot ended began again from nothing, and SIGTERM exited in 2 s whatever the grace. On a small neural network Optuna's
pruner tried several times as many settings. The cure could add no message, and no cost to an evaluation that does not use it.

## What was chosen

| Question | Choice | What else was considered |
|---|---|---|
| How do a worker and its peer talk? | 32 more bytes of their shared words | A frame for each report would wake the peer. Seven whole words broke the test of a full disk, which allows files of 100 bytes |
| Where do checkpoints live? | A folder named by the structure's id, under a lock | Copying them to successors would send gigabytes every few minutes |
| Two evaluations of one id at once | The second works on a copy | Waiting fails on a lock that a dead NFS client holds. An empty folder throws hours away |
| When does notice stop an evaluation? | At the last report that fits, if it has used its folder | At the first report: that kills one which could finish, and one that cannot save. Ctrl-C does so, since a person waits |
| `except Pruned: return loss` | The evaluation still counts as pruned or put off | Taking the value would archive a tenth of a training as a result |
| Where are the rungs? | Files beside the checkpoints, appended to without a lock | In the ring they would be a protocol. A lock would let a paused machine stop all others |
| Is pruning on by default? | No | People also report only for the timeout and the status |
| How is a pruned evaluation counted? | As a kind of infeasible one | Every path that keeps those out of islands and failures already existed |

## Two faults that only requeues showed

**The budget.** With six evaluations left and three machines restarting, the first to return was given the whole budget, and bred new structures while the others'
checkpoints lay unused. Evaluations of 10 s with slots of 4 s kept 76% and 86% of their steps under SIGTERM, and 66% under SIGKILL. Now a child that has reported is marked in the
saved state, goes first, and counts as begun when the budget is shared, also while its peer is down. The same runs kept 100% and 95%.

**Blame.** A peer blames its crash on the first child in line, runs it alone after two, and fails it after six. A long evaluation on a machine that is killed often
would never end. Any report could clear it, but then one that exhausts the memory at step 50 would crash its peer for ever. So only a step higher than any before does,
and that is stored even for evaluations without checkpoints.

## Small budgets

The first guess was that 100 evaluations were nearly all random. With one open island of 24 founders they no longer were, and differential evolution
already tied with TPE, except where choices had many options. A Gaussian process now chooses 70% of the first 96 children. Mean best losses on five synthetic tuning problems, 16 seeds:

| | Bowl | Wide bowl | Many options | Cliffs | Ripples |
|---|---|---|---|---|---|
| TPE | 0.192 | 0.477 | 0.134 | 0.184 | 0.288 |
| Differential evolution (10 seeds) | 0.174 | 0.405 | 0.263 | 0.199 | 0.257 |
| Process on normal scores of ranks, optimism 0 to 2 | 0.146 | 0.414 | 0.166 | 0.152 | 0.265 |
| On losses, compressed above the median | 0.113 | 0.266 | 0.138 | 0.104 | 0.223 |
| The same, optimism 1 to 3 | 0.090 | 0.267 | 0.066 | 0.111 | 0.232 |

The last row then lost to TPE on two of the three reported real models (SVM 0.0121 against 0.0111, boosting 56.4 against 55.6). Real losses are rough, and reward
staying near the best. Three other real models were added to the tuning set, on which optimism of 0 to 2.5 did better, and the report uses new seeds. Fewer founders gave nothing.

It has a price at 900 evaluations. The mean log10 of the best loss on the operators' eight tuning functions went from -4.1 to -3.8, mostly on Griewank (-6.0 to -4.0), over 5 seeds.

## Pruning

Nine in ten evaluations are pruned and reach no island, so breeding from islands would stay random for hundreds. The process is therefore fitted to the rungs:
a structure's loss is the logarithm of its place, by how far it came and then by its value.

The first version had a rung at step 1, and lost its first race on both reported problems (0.090 against 0.083, and 0.113 against 0.105). `studies/training/pruning.py` then replayed
curves of another task in virtual time. Mean best loss after half and all of the time, 21 seeds:

| | Half | All |
|---|---|---|
| Optuna | 0.481 | 0.472 |
| First rung at 1 (7 seeds) | 0.469 | 0.450 |
| **First rung at 3** | 0.449 | 0.440 |
| At 3, with plain places | 0.466 | 0.453 |
| At 9 | 0.451 | 0.439 |
| Brackets that begin at 1, 3, 3 and 9 | 0.460 | 0.439 |
| At 3, 3, 3 and 9 | 0.450 | 0.438 |

Brackets were no better, and were removed again; see "Try Hyperband's brackets among the rungs".

## What still misses

With real training on 4 workers, evoring lost all five races, at about the same number of epochs. Evaluators were busy for 95% of the time or more, so it is the search.
The likely cause is a loop: the model breeds what does well at the first rung, which raises that rung's bar for slow starters. Two runs each with brackets
(0.099, 0.082) and with the first rung at 9 (0.098, 0.085) were too few to tell, and were on the reported problem. The tuning task had no deep or wide networks, and so could not show this. Tune on one that has.

## The last measurements

On a busy 32-core AMD EPYC VM, with a load of 25 to 200 from other work. So wall times are rough.

**Requeues.** Three machines with two evaluators each ran six evaluations of 10 minutes, in 60 slept steps. All machines were restarted every 4 minutes, with 20 s of grace.
A step that is cut short counts as lost in full. One run each, by `python -m studies.training.requeue TERM 600 240`; the target is 95%.

| Ended by | Training kept | Evaluators' time that went into it |
|---|---|---|
| SIGTERM | 100% | 97% |
| SIGKILL | 97% | 96% |

**Against Optuna 5.1's TPE with Hyperband.** Networks of 30 epochs on scikit-learn's digits (by Alpaydin and Kaynak, from the UCI repository), scored by held-out cross entropy.
Cells are medians of 5 seeds, with the range. The target is to have Optuna's final loss in half its time. `python -m studies.training.against_optuna` repeats this and the next table.

| | evoring's loss | Optuna's | Time to match it, as a share of the run |
|---|---|---|---|
| 4 workers, real training, 40 s | 0.096 (0.093 to 0.098) | 0.087 (0.079 to 0.094) | **Never, in 5 of 5: missed** |
| 32 workers, recorded curves with slept time, 30 s | 0.099 (0.099 to 0.104) | 0.105 (0.101 to 0.107) | 0.44 (0.37 to 0.61) |

The recorded curves are interpolated on a grid of smaller networks, so the second row is an easier problem than the first.

**100 evaluations of a space with choices**, without pruning. evoring has 4 workers, and TPE one. The best loss, as the median of 5 seeds:

| | evoring | TPE | Seeds won, tied, lost |
|---|---|---|---|
| SVM on digits | 0.0176 | 0.0176 | 1, 3, 1 |
| Gradient boosting on diabetes | 55.15 | 55.17 | 2, 0, 3 |
| SGD on digits | 0.0501 | 0.0510 | 2, 1, 2 |
| Ackley, half of it choices | 0.65 | 2.55 | 4, 0, 1 |
| Ten linked choices | 1.16 | 1.27 | 3, 1, 1 |

The three real models are ties. The settings were tuned on other problems, but after a first look at these.

## The rules as built

- A folder is removed 4 to 8 s after its evaluation's outcome is saved, whether that is a result, a pruning or a failure. A crash or a timeout of the
  evaluation itself is a failure. Keep what you need in the result's `weights`.
- If the peer dies before that, the folder goes within about 20 minutes. One that nobody takes up goes after 7 days.
- After a restart, evaluations that had reported go first, and keep their part of `stop.evaluations`.
- An evaluation that is the first in line at six crashes of its peer is taken for their cause, and fails. A report of a new highest step clears it.
- In the history, `cost_s` is the time since the evaluation last resumed.

This is asynchronous successive halving (Li et al. 2020). The rungs are at `prune_after` times 1, 3, 9 and so on steps. An evaluation goes on from a rung if
its value is in the best third of the last 256 there, or if it has done two thirds of the steps of a whole one. A value that is not finite is pruned. Structures that
you submit, and `points`, never are. You may raise `evoring.Pruned` yourself.

## GPUs

[Failed kernels](failed-kernels.md) has what is known of them.
