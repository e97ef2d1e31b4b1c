# Running a plain function on a ring

Tuning a scikit-learn model took 39 lines and a search file, against Optuna's 15.

## Getting the function to the evaluators

This choice gave wrong answers. [Evaluators are now forks](the-callers-function.md), and shipping is the fallback.

| Option | Why not |
|---|---|
| Import it by name | A closure or a notebook's function has none, and a script without a main guard would run again. Search files still do this. |
| Fork the caller | Unsafe beside a kernel's or OpenMP's threads, and evaluators are replaced long after the start. |
| Send its source | Loses closed-over values and data. |
| cloudpickle, in the folder | Opening a copied folder would run its bytes, they would not outlast an upgrade of Python, and the user's data would stay on disk. |
| **cloudpickle, in an anonymous file in memory** | Chosen. |

Pickle is banned from messages and files because those cross machines, users and versions. These bytes go from a process to its own
descendants and end with the call. The lint rule bans cloudpickle everywhere but `optimize/shipping/packing.py`. The price is that only the
program can resume its search; `evoring run --dir` cannot. Trials found two gaps: cloudpickle drops file names, which left tracebacks
without source, and it looks for a `functools.cache` function of `__main__` by name. Both are overridden.

## Knowing that it changed

A hash of the pickle would differ with set order and line numbers. So `fingerprint.py` walks the code and the values that it names, with one
hash for each name, and a refusal can say "function's X". A false refusal costs a `version=`; a missed change would mix two fitnesses.

## A launcher process

The supervisor takes over signals and limits, and needs the main thread. In a process of its own it leaves the caller's alone, and a closed
pipe tells it that the caller has gone, so a restarted kernel leaves no ring behind. `evoring run` chooses the opposite, as its ring needs
nothing from the launcher. One peer with many evaluators is the default: one island then sees every result at once.

## Start and finish

Of 1.6 s for 100 free evaluations, the search took 0.06. The rest was imports and three timers: the launcher's poll, the peer's delay before
serving HTTP, and the token's next pulse, for which longer searches waited up to 1.5 s. Polls now begin at 20 ms, a new folder serves at once,
and a token's holder that has every done report declares at once. In a ring of several peers it may still learn of the last only at its next pulse.

On a busy 32-core machine `studies/optimize/overhead.py` gave 3.3 s for 3,000 free evaluations, 6.3 s in 200 dimensions, and about 2,000
a second towards 200,000. There the peer's one core is the limit, and about a third of it goes on naming the parents of each child.
