# Goodput in `status`

## The problem

Goodput could be had only from a log that the fitness function writes, so an operator could not see it. It should be within a point of that log, also under crashes, cost the hot path nothing, and make no message grow with the ring.

## The design

Outputs already carry their seconds. The pool adds them up by use, once for each batch. For each row, and at least every 2 s, the peer reads that sum with the age of each running job, and gives the rest of the time to its present reason for idling. Its row has the sums of the whole run and the shares of the last minute, as 28 small integers, and the census adds those up.

| Where to keep the sums across a crash | Verdict |
|---|---|
| In the island state | Exact for kept work, but the state is committed only when it changes, and lost work is just what it lacks. Not built |
| In the counts of former members | They are part of the agreed config and its digest. Not built, so a member's time leaves with it |
| In the row, which the group already keeps | Chosen. A new process counts on from its last row |

That row is a second or two older than the crash. Leaving that time out would by estimate cost 6 points if a process lives 10 s, so the row is scaled to the evaluations that the restored state has. An evaluation that is under way counts as kept, or a run of hour-long trainings would show 0% for an hour.

## Results

Three real peers with two evaluators each, whose function sleeps and logs its own times. The cores were heavily shared.

| Evaluations | Kills in a minute | The log | `status` |
|---|---|---|---|
| 0.8 s | 0 | 84.3% | 84.5% |
| 0.8 s | 9 | 84.0% | 84.3% |
| 4 s | 8 | 60.1% | 61.1% |
| 0.1 s, every third disk wiped, in the first version | 9 | 83.6% | 85.4% |
| 50 ms | 0 | 85.0% | 86.0% |
| 5 ms, one evaluator each | 0 | 77.3% | 82.0% |

Two errors of the first version showed in the simulator, as 2 points under heavy churn. Its clock began when the evaluator was made and not at the launch. And it compared the restored count with that of the last reading, where the row had a later one.

A test with long evaluations then failed after an unrelated change. The work after the last row had been valued at the mean of the whole run, which has the cheap founders in it, and the row's figures could be 2 s older than the row. The table has the error in points, as the mean and the standard deviation of 16 seeds, for six simulated peers of which half crash each minute, over 100 s.

| Evaluations, disks | Latest cost | And read with each row |
|---|---|---|
| 4 s, intact | 0.32, 0.62 | 0.34, 0.52 |
| 4 s, some lost | 0.33, 0.47 | 0.42, 0.28 |
| 0.8 s, some lost | 0.44, 0.36 | 0.39, 0.29 |
| 0.2 s, some lost | 0.32, 0.18 | 0.31, 0.18 |

Before both, 8 seeds gave deviations of 0.59, 0.43 and 0.42 in the first three rows, so the gain is small. The worst seed is now 1.07 points off. Real peers then gave, in runs of 50 s:

| Evaluations | Kills | The log | `status` |
|---|---|---|---|
| 0.8 s | 4 | 86.7% | 87.0% |
| 0.8 s | 7 | 80.7% | 82.2% |
| 4 s | 6 | 58.2% | 59.4% |
| 0.1 s, every third disk wiped | 7 | 86.8% | 87.5% |

The two that miss each lack 7 s of the evaluators' time. That fits one process which was killed before it had written a row, but was not confirmed.

## Only the user's call

An evaluation's seconds run from before its parents are read until its result is sealed. Ending them when the function returns halved the error at 5 ms, from 4.1 points to 2.3. That was not kept, since the pace of breeding needs the whole figure.
So the call is timed apart, and a worker adds the difference to a word that it shares with its peer, which books it as `waiting`. A field of each result would have changed the spool. `minimize` computes large arrays inside `evaluate`, so it times the function within that, and the inner time counts.

These are single runs of 25 s, on three cores of a shared machine, with a function that burns CPU and logs its own time. Each cell has `status`, and then the log.

| Evaluations | Before | After |
|---|---|---|
| 50 ms, weights of 400 KB | 79.0, 76.5% | 84.0, 83.8% |
| 5 ms | 82.3, 75.2% | 77.5, 76.7% |
| 50 ms, weights of 8 MB | 75.1, 60.1% | 66.1, 65.7% |
| 50 ms, `minimize` with an array of a million, read while it ran | 88.5, 77.3% | 80.5, 79.1% |

The function's write to its log is in the call and not in the log. In the last row `status` also counts the evaluations under way, and the log does not. How much each explains was not measured.

## What is left

- Nobody knows what a peer did between its last row and its crash. If that work is rolled back, it is missing from both the lost time and the total. With every peer crashing once a minute, and 40% of them losing their disks, the simulator's `status` was 1.1 points too high.
- A process that dies before it has restored its islands leaves no row, and its time is not counted.
- A structure that two peers have both evaluated counts twice.
- What an evaluation did before a crash is lost, even if it resumes from a checkpoint. On three real peers with trainings of 20 s and four kills, `lost` was 11.7%, though each kill can have cost only a step of 0.5 s. The checkpoint's lock could keep the seconds up to its step, for the worker that resumes it to credit. That was not built, since it adds to what is stored, and the credit would have to be kept out of the last minute's shares.
- With every peer crashing once a minute and evaluations of 4 s, the third seed that was tried is 1.5 points too high. Both are [known issues](../tests/known_issues/test_untrue_status.py).
