# One second of a full disk deleted the checkpoints of the evaluations that it interrupted

**Found by** a model that tested the clients.

**How it showed.** A save failed with ENOSPC at epoch 10 of 12. The evaluation was made again, from epoch 0.

**Cause.** The worker kept the folder, but the slot listed every job that was not withdrawn as ended, and the sweeper removed it.

**Fix.** A job that has had no outcome has not ended.

**Test.** `test_a_full_disk_does_not_end_the_trial` in `tests/host/test_whose_checkpoints.py`.

**Cost.** None.
