# A finished folder without weights had exact ranks

**Found by** a model that tested the operator's tools.

**How it showed.** With every `bundles/` gone, `top --dir` called 10 ranks exact, and `front --dir` called itself complete.

**Cause.** Unlike `export` and a live ring, those readers looked only at the databases.

**Fix.** They look for the weights of each result that they list.

**Test.** `tests/ring/test_fork_of_absent_volumes.py`.

**Cost.** `top` of a finished folder reads as many records as it lists.
