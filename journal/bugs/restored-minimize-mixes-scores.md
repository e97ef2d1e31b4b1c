# A restored search by `minimize` crashed, or mixed the scores of two functions

**Found by** following the backup page with a search by `minimize`. After `restore`, `evoring run` could not load the function, and the call itself died of a `ZeroDivisionError`. After `restore --peers 1` the call went on, even though a file that the function reads had changed. In 2 of 2 runs, `best` then had the fitness 1 where the function gave 5. The original folder refused the same call.

**Cause.** A restored run has no number of peers until it first runs, and only `evoring run` gave it one. The backup lacked `function.json`, which has the hashes of the files and modules that the function uses. And no old result was evaluated again, since those were sought on peers' disks, of which a restored folder has none yet.

**Fix.** The call gives the run its number of peers. A backup that is taken with the search's `--dir` includes `function.json`. Until a peer has run, a restored folder is read from its copy of the backup, so `evoring.load` works there too.

**What is left.** A backup that is taken with a client file, or on a machine that joined, lacks `function.json`. The call then compares only the space, the function's own code and values, the declared inputs and four old results.

**Test.** `tests/optimize/test_restored_search.py`.
