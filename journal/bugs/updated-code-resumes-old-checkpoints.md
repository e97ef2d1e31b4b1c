# Updated code resumed the checkpoints of the old code

**Found by** a model that tested the evaluators.

**How it showed.** After an update that changed a checkpoint's layout, 3 of 12 scores were 10% too high.

**Cause.** A checkpoint's record of inputs left out the snapshot, as if that could not change.

**Fix.** The record names the snapshot. It is an entry of its own, so that checkpoints of 0.4.0, which lack it, are still resumed once.

**Test.** `tests/host/test_updated_code.py`.

**Cost.** An evaluation that is interrupted across an update begins anew.
