# A fork took its own `steps` for those of the old run

**Found by** reading the code, and then with `evoring run --from`.

- A run of 1,500 evaluations had a front on a coarse grid. Its fork with finer steps kept every score, and called a front of 169 complete. That front covered only 538 of the 1,516 rows of its history.
- A fork that gave steps to an objective which the old run lacked ended with a `ValueError`.

**Cause.** A fork's file had the old objectives and niches, but not the old steps. So the old folders were read on the new grid.

**Fix.** The file has the steps too. A fork that keeps the old ranking on another grid never calls its front complete, just as it [calls no rank exact below the old floor](fork-forgets-the-old-floor.md). That holds for wider steps too, since two grids need not share their edges. The niches do not depend on the steps. They were doubted too, until the stored flag got a third value, `"front"`. A second flag would have lengthened the messages of every run. With `--rescore` the old results do not count, and the lists can be complete.

**Tests.** `tests/ring/test_forks_of_fronts.py` and `tests/ring/test_forked_niches.py`.
