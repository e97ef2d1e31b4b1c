# Nuisances of `minimize`

Their tests are in `tests/optimize/test_nuisances.py`, unless another is named.

| What happened | Why | Now |
|---|---|---|
| One passing exception ended a call | In a program with threads, a failure restarts the ring once, to see whether the fork is to blame. The new ring took the folder for an earlier call's, and could not compare a database connection with itself | A call does not compare the function with itself. It still compares the files |
| LightGBM ran 100 times slower by default | It asks joblib for the cores, and ignores OpenMP's limit | `LOKY_MAX_CPU_COUNT` is a worker's share of the cores. Setting it to `threads` would have made `workers=1` with `n_jobs=-1` serial. Rings that `minimize` did not start are as before |
| Each timeout left its temporary folder | A killed worker runs no `finally` | The worker lists its `TemporaryDirectory`s in memory, and its server removes them. A `TMPDIR` for each worker would have broken locks and caches that workers share, and an exception at the timeout does not reach native code |
| A clock behind the files' times held the run (`tests/ring/test_clock_behind_files.py`) | A file newer than the call counted as changed during it | At the first sight of a file from the future, its content decides |
| A call that was killed every 12 s never searched again | Each resume first repeated old results, with no checkpoints | After two checks that were cut short, it goes by the hashes and its peers' checks, as it does for slow trainings |
| It then made one step in each life | A record's repeat and the reference's both had to end in one process. Each resumed from its checkpoints, but began anew once it had ended | With checkpoints, a record that an earlier process found is repeated alone. The reference would have tested a worker that is gone |
| Children ran before `points` | The first guess was the order of tasks, and mending that changed nothing. A submit is written to disk before it is queued, in case it kills the peer, and children overtook it meanwhile | Children wait behind a process's first submits |
| The fingerprint took minutes | With `__import__`, every round went through all strings once for each module. A chain of 600 modules took 114 s | It takes 1 s, with the same hashes. Digests of source are also kept within a process |
| Too few open files restarted the peer for ever | | The call runs fewer workers, and says so |
| A search that shared a `lightgbm.Dataset` did not resume | The library refuses some values after others, and the retry had a used worker | The last try has a new one |
| Scores depended on the order of a set, or MLflow lost its parent run | | The call names the cause |
| A quick noisy search made 80 extra calls | Its baseline had 64 draws whatever the budget | A tenth of the budget, and at least 24 |
| `spot.sh` ended a launcher for an Azure event that was over (`tests/ring/test_notice.py`) | Such an event stays listed as started | It is no notice |

One stall is left. In a program with other threads, the call ends by scoring a sample in the caller, with no checkpoints. If the program never lives for that long, the search finishes but the call never returns; `evoring.load` gives its result. Skipping that sample would let wrong scores through.
