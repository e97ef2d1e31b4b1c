# A training script that was named by a joined path was in no hash

**Found by** a model that tested the clients.

**How it showed.** `Path(__file__).parent / "scripts" / "train.py"` was edited in a noisy run. Running peers and a newcomer went on, and the false best stayed.

**Cause.** Each string of the source was looked up alone, in the working folder.

**Fix.** The literal end of a path that is joined with `/`, `Path` or `join` is looked up too, there and beside the source. That holds for data as for scripts. Checkpoints behind a symbolic link are no longer taken for data either.

**Test.** `tests/host/test_other_data.py`.

**Cost.** The problem's source is parsed once more at each load. A path that is put together from variables is still not seen.

**Tried and failed.** The audit event of `subprocess` has the real path, but was rejected: it comes only once an evaluation runs, and its arguments name outputs as well.
