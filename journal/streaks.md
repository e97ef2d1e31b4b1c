# Calls that touch nothing share one watch

This continues [a call that touched nothing](untouched-calls.md) and [the worker's loop](worker-loop.md).

## The problem

A worker took 194 µs of its own for each free evaluation with its 1.43 breedings, where 0.4.0's loop had been built for 30. Half was the watch on the project: the folder's lock, a new record and a judgement for every call.

## The rule

A *streak* is a run of calls that use no file, start no program and meet no event. They share one record and keep the folder's lock. The first call that ends otherwise is judged in full, as one that began up to 20 ms earlier and did nothing until then. So no verdict is new, and no guess is added.

| Question | Answer |
|---|---|
| What does a call still pay? | One look at inotify, one at the count of ended programs, and the clock |
| Who waits for the lock that it keeps? | The worker lets go before every wait of its own, and looks for other waiters every 20 ms. So another's turn comes at most 20 ms later |
| The watch's thread takes events too. Can a call miss one? | The thread sets a flag before it reads, and the call looks at the queue before the flag |
| A file that the problem holds open or mapped? | One of the snapshot costs a `stat` for each call, since a write through a mapping makes no event |
| A line in a log that stays open? | Its events are taken and dropped, unless the log is in the snapshot or held for reading |

There is no streak for a problem that starts programs, takes turns, reads the project in its evaluations or opens its log anew in each. Nor is there one without inotify, on a network's file system, or while a file of the snapshot is missing. Those pay as before.

## What each change gained

The roofline is about 45 µs, warm. System calls are not the cost: each of ours takes 0.2 to 1.5 µs, and the kernel had 12% of the samples. This Python runs our code at about 30 ns for each bytecode, so we counted bytecodes, which a busy machine does not disturb.

Times are the worker's own for one evaluation, from `python -m tests.host.bench_evaluator`. They are medians of three runs on an idle machine.

| Change | Bytecodes | Orders of 70, µs | Orders of one, µs |
|---|---|---|---|
| 0.5.0 | | 256 | 298 |
| Before this work | 5,818 | 194 | 234 |
| Streaks | 3,316 | 87 | 129 |
| The trimming below | 2,310 | 66 | 113 |

The trimming was several small steps, which were counted apart but timed only together:

| Step | Bytecodes saved |
|---|---|
| An order's children are bred in one watched call, until one fails or uses a file | About 250 |
| A list of plain items or of fractions is checked for its id without a loop in Python | 190 |
| evoring's own unbuffered files are not flushed after each call | 190 |
| Fingerprints are made anew only after the problem has used something | 170 |
| A child's parents are looked up in one pass | 90 |

The next three serve other problems than that benchmark's. Each has one run before and after, on a busy machine.

| Change | Before | After |
|---|---|---|
| A streak goes on while the problem holds files. `studies.speed.cheap` maps two | 4,342 bytecodes | About 2,400, in its case of 1 ms |
| Up to 16 declared inputs are walked only once a second, or when the times of one of them or of a folder have moved. With three | 337 µs | 93 µs |
| A streak goes on while an open log grows | 159 µs | 109 µs |

**A wrong guess.** With the first two changes the benchmark was three times as quick, and a real ring was no quicker. The study's problem maps its log in the project, so it had no streak, and the benchmark's problem held nothing. We then tried declared inputs, which the manual advises, and found them five times as dear as the plain case.

## On a real ring

`studies.speed.cheap` on 8 idle cores, three runs in turn, of 6 s after 5. The new figures have the other changes of those hours too, such as the wide island. The machine was unsteady: the old code's rate varied by a third.

| | Before | After | After, without the wide island | Target |
|---|---|---|---|---|
| Free evaluations a second | 20,266, 21,594, 16,330 | 33,766, 23,469, 58,657 | 33,111, 36,015, 22,849 | 55,000, **missed** |
| CPU for each outside the peers' loops, µs | 317, 292, 391 | 104, 120, 70 | 107, 100, 129 | |
| Goodput at 1 ms, % | 65, 73, 68 | | 83, 81, 79 | 90, **missed** |

Free evaluations are now limited by the first peer's loop, which is busy for 77 to 80% of the time. The pool's code is about an eighth of that. At 1 ms, 90% leaves 110 µs for everything. The loops take 75 to 98, and the workers and the disk's threads 125 to 167.

After 50 ms with cold caches, the benchmark's worker took 430 to 495 µs. It had taken 745 before, but in one run on a busy machine. The 210 of a prototype was missed; see below.

## What lost, or was not built

- **Evaluating several children back to back, and finishing them while the code is warm.** A prototype took a cold worker from 470 to 210 µs that way. But a kill lost the whole run of them, and spooling each is much of the work that was put off. It also needs five children in hand at 50 ms, where the [wide island](wide-island.md) breeds each just before it runs. It would gain half a point, and stale parents cost more. Not built.
- **A niceness of 19 for workers, in place of 10.** With 192 slept evaluators of 5 ms, goodput went from 29, 35 and 26% to 29, 37 and 38%. That is within the spread, and an evaluator that shares a core with any other program would get 1.5% of it, not 10%. Not kept.
- **Fewer system calls on the round trip of one child.** A ring with no frames reads no stream, and a worker that wakes reads only the pipes with tickets. That is kept, but saves only 7% of the pool's 3,342 bytecodes, which no timing could show. A child that is bred just in time costs the worker about 4,000, in two orders. To halve both sides, one order would have to breed and evaluate, with the claim made meanwhile.
- **One system call less for a noisy evaluation's lock:** 83.5 µs before and 83.7 after. Not kept.

With 192 evaluators on one peer, each evaluation still costs 340 to 420 µs outside the loops. The suspect is that every ticket wakes all idle workers; [waking one](worker-loop.md#what-lost) was not tried again.
