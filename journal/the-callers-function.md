# Searching the function that the caller wrote

After `model.configure(7.0)`, `minimize(model.loss, ...)` reported a loss of 5e-25 at a point where it is 49. The evaluators were new
interpreters that imported `model` afresh. The rule we wanted: a function that works in a plain call gives the same value in the search.

## Fork or ship

`studies/optimize/callers.py` has 27 programs. Each calls its function once, which starts any thread pools, then searches, then compares
the results with plain calls. We wrote the programs to find traps, so the counts are not frequencies.

| Way | Right | Refused | Evaluations fail | Wrong value |
|---|---|---|---|---|
| Ship with cloudpickle (up to "Skip the upgrade from 0.2.0 on a Python that 0.2.0 cannot run on") | 13 | 7 | 2 | 5 |
| A bare fork (`--way bare-fork`; 5 s timeout, two cores) | 11 | 0 | 13 | 3 |
| **A fork that mends what it inherits, and ships if it is proved at fault** | 23 | 4 | 0 | 0 |

Five of the 23 are shipped: JAX, polars, a module's thread pool, a module's connection, and a mock of a device that belongs to one process.
We had hoped to delete shipping. But four of those five worked before, and a program that has touched CUDA is of their kind. We had no GPU to try.

| Alternating, on a busy 32-core VM | Ship | Fork |
|---|---|---|
| An array of 800 MB, 4 workers: peak memory (`studies/optimize/memory.py`) | 4.18, 4.18, 4.19 GB | 0.95, 0.97, 0.95 GB |
| The same: time | 9.4, 8.5, 9.2 s | 4.4, 4.2, 4.2 s |
| 100 free evaluations, 16 workers (`overhead.py`, against the commit before) | 3.3, 4.1, 2.9 s | 2.8, 3.1, 2.5 s |
| 3,000 | 9.4, 9.2, 8.8 s | 9.0, 9.7, 8.8 s |

The price falls on the shipped: polars took 11.6 s against 3.0, and JAX 16.3 against 7.9, as the ring starts twice. It is paid at each call.

## What a bare fork gets wrong

| Trap | Seen as | Remedy |
|---|---|---|
| GNU OpenMP waits for threads that the fork lacks | scikit-learn, LightGBM, XGBoost and torch time out | `omp_pause_resource_all` in the caller first. Forking from a new thread should work too, but would lose thread-local settings. |
| A file's place is shared | Wrong values. An `.npz` archive passed by luck, so we added a slower reader. | Each fork reopens its files. |
| A connection is shared | Wrong values: forks read each other's replies | It is cut. A client that can reconnect does so. |
| Buffers | Lines would be doubled at the fork and lost at the kill | Flush before the fork and after each evaluation. |
| Generators | 21 distinct draws in 320, with shipping too | Reseed. But `clone` copies a seeded generator, and reseeding that changes the function. So without `noisy`, only those that the first call moved are reseeded. |

Evaluators are replaced for weeks, so they come from a server that was forked once, at the call, and has one thread.

## Finding out that the fork is at fault

| Option | Why not |
|---|---|
| Ship whenever the caller has threads | Every notebook has some, and so does a program that only loaded its data with polars. |
| Compare a fork with a plain call before the search | It adds an evaluation, maybe of hours, sees one branch of the space, and a segfault would end the notebook. |
| **Look into the first failure, crash or deadlock** | Chosen. It costs nothing until then. |

A deadlock is a process whose threads all wait on a private futex with no timeout, which `/proc` shows. The failure is held back meanwhile,
so it spends no budget. A crash or deadlock is tried in a new process before the caller risks it. We first missed functions that catch the error and
return a penalty; a constant result is now compared with a plain call at the end. One that is penalised in only part of the space still passes, as
does one that reads a value which a thread of the caller keeps changing.

## An old answer as new

An edit of an imported module or a data file gave a full progress bar and the old best. Hashes alone miss what native code reads. Evaluating the
best again misses an edit that makes another region better. So a folder gets both. The new hashes are in `function.json` and not in the run's
identity, so that existing folders keep their names and resume, and because the set of names depends on which modules are loaded.
The first version refused to resume a function whose module had a thread pool, as its state differs at each start. An imported value that holds a lock,
a connection or a random generator is now left to the evaluations.

A noisy best is a lucky draw and never repeats, so the samples come from the history, where nothing selected them. A stored score counts as
strange if it lies further from 15 new draws than they do from each other, and two of four must be. A t-test on a few repeats would have no spread to
divide by when accuracies tie. A search of nothing but failures is an old answer too, so one of its structures is tried again.

`peers` is accepted on a resume, but the folder keeps its number. On one machine it decides only how the workers are grouped, which did not justify a change of members.

## Spaces

A structure must stay JSON, for its id. So the ring holds a label for each constant, and the encoding maps it back to the object. `1` and `1.0`
have one id but mean different things to scikit-learn's `max_features`, so the second gets the label `"1.0"`. 2,000 long names exceeded 64 KiB; rather than
raise the limit for every message, such a dict is stored without its keys. `Int(32, 512, 32)` is refused rather than read as a step, since the third
argument was documented as `log`.

## What an evaluator inherits

| In your program | In an evaluator |
|---|---|
| Logging, and files open for writing | They work. What the function prints goes to `peer-0.log` in the folder; a notebook's `display` shows nothing. |
| Files open for reading | Each evaluator has its own place in them. |
| Random generators of Python and numpy, and torch's default one | Each evaluator draws its own numbers. For a fixed stream, seed it inside the function. |
| OpenMP, BLAS, joblib's `n_jobs` | They work, as in scikit-learn, LightGBM, XGBoost and torch on the CPU. |
| Other threads, and connections to servers or processes | A fork has none of them. JAX, polars and CUDA need theirs, once your program has used them. |

If your program has such threads or connections and the function fails, crashes or deadlocks, `minimize` finds out whether the fork is to blame. For that it
may call the function once in your own process. If so, it sends the function to new processes with cloudpickle, and goes on there if they give the value of the plain call.
Otherwise it refuses. New processes import your modules afresh, get the values that the function names in them, and each hold a copy of the data.
A function that polls for a lost thread is not recognised, and times out. CUDA [has since been tried](failed-kernels.md#the-other-cases).

With an array of 800 MB and four workers, a search takes 0.95 GB in all (`python -m studies.optimize.memory`). `python -m studies.optimize.callers` tries the cases above.
