# Evaluating in the real folder

This replaces [the private folders](clean-folders.md) and [the shared load](fork-server.md). The last commit with both is f3fa059c.

## The problem

Each evaluator had a private copy of the project, with links to all else, and evoring tidied it after each call. A model that tested plain use found over 20 faults in that. In four, a mere `evoring try` destroyed existing data.
All had one cause: `cp -r`, `mv`, `ln`, `find` and a rename treat a link unlike a file, and tidying has to guess which files matter.

## The options

Only the last was built. A review judged the others by reading, and had tried a small patch of the last on 24 scripts, of which 13 passed.

| Option | Why not, or why |
|---|---|
| Patch the links | Every program that tells a link from a file is a new case |
| Real copies for each evaluator | Relative inputs and outputs break, and outputs lie in a folder that evoring deletes |
| Mount namespaces | They need a fallback, and `rm -r` through one had deleted real data |
| **The project itself** | Nothing stands for anything, and there is nothing to tidy. Edits and shared scratch files must now be found instead of prevented |

## What was built

- **Imports come from the snapshot,** under the real paths, in the worker and in the Pythons that it starts. The project's modules get no bytecode.
- **A file of the snapshot is compared only when it is read.** Watching them all, as the review proposed, would stop a run for a README.
- **A call during which an undeclared file was written is made again alone.** The lock is on the folder itself. `flock` serves waiters in no order, so they also queue by locks on its bytes.
- **A call that has read something wrong is repeated by a new process,** since it may have kept that in memory. A load does so by `exec`.
- **A machine without the project** works in a copy. If the problem has relative paths that lead outside the snapshot, only the folder that stands in for the project can serve, so the copies go there.
- **Every worker loads a user's problem afresh.** Nothing shows whether a generator makes noise or a fixed split.

## Who used a file

This part has since been [revised](who-used-a-file.md).

inotify shows every process's use of a file, in order, but not whose it was. The audit hook shows whose, but only for Python. Unprivileged fanotify hides other processes' ids, by its manual, and was not tried.
So a use that only inotify shows is judged by whether it recurs in a repeat, and by the file's kind. That part is a guess, and not true by construction: an unseen read of a README or a notebook never counts, nor one of code, prose or a log if the problem starts no program.

Our own tests and a model that attacked the first version, with 17 finds, showed these guesses to be wrong:

| Guess | What happened | Now |
|---|---|---|
| What an evaluation has written is sound for later ones | The test by difference scored 1827 for 1811 | It serves only that evaluation |
| Evaluators may clash once before they take turns | One renamed another's folder into an output, and the repeat then failed | A machine's first evaluation runs alone, unless the run is slow |
| Any write during a call should cost a repeat | The outside check broke P2 in 3 of 3 runs: logs and an export in the project cost evaluations | Without programs, a write counts if Python used or looked at the file, or if it was read after two writers or half written |
| A fork is no program | 52 of 64 scores came through a shared `sim.out` | Forks report their uses |
| A file that appears during a turn is the problem's | 61 of 73 scores included a file that the user had added | The repeat must make one of its kind too |
| Python reads an imported module only for tracebacks | A module that was copied and run took an edit in | That holds only if a library chose the path. Counting every read held runs that use numba |
| Every read shows in the file's folder | Edits arrived by bytecode and by hard links | Both count as reads. Taking any new ctime for an edit then held sound problems that link their data |
| Three unseen reads make an input | After `grep -r`, removing a plot held the run | They must be in a row, and no sweep of the project |
| A module that changes during two calls is generated | Saving it every 5 s held a run of 11 s trainings | It must change between the call's start and the import |

## What it costs

The worker's own time for each evaluation, from `tests/host/bench_evaluator.py`. One run of each, on a busy machine.

| Case | Private folders | Real folder |
|---|---|---|
| Quick, in batches | 38 µs | 85 µs |
| Quick, singly | 54 µs | 114 µs |
| After 50 ms, with cold caches | 401 µs | 669 µs |

- Each evaluator also takes in the others' reads of the project's files. That was not measured.
- A problem with scratch files in the project uses one core of each machine.
- Each failure costs a whole load.
- An edit of data holds the run, where it used to have no effect.
- A problem that counted on tidying is refused, if it fails on its own leftovers or edits a file of the snapshot in place. One that only tests whether a leftover exists scores as in a plain loop.

No test ran on a network file system. The refusal of machines that share a folder was tested with a second holder of the lock on one machine.
