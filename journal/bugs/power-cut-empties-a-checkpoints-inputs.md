# After a power cut, checkpoints of other data were resumed

**Found by** a model that tested power cuts and read errors.

**How it showed.** The power failed, and the data was then corrected. A training that had synced its checkpoints scored 15.5, where 30.2 was right.

**Cause.** The record of inputs was never synced, and an empty one contradicts nothing.

**Fix.** The record is synced before `trial.dir` is first given out, and each later entry before its file is read.

**Test.** `tests/host/test_updated_code.py`.

**Cost.** Two syncs for each evaluation that uses `trial.dir`, and one for each undeclared file that it reads afterwards. An entry that cannot be written, as on a full disk, is still passed over.
