# A winner's mean was of other weights than were delivered

**Found by** a model that checked records of requests.

**How it showed.** After a partition, the export said 29.974 +/- 0.005, and its weights scored 30.293.

**Cause.** A winner was only an id, and the luckier of two results takes an id.

**Fix.** With `rescore`, a winner names its result by score and checksum, and every repeat in its mean is of that result. If another takes the id, no reader gets the old mean, and the hub measures the new weights at once. Keeping the measured weights under a second id was rejected, since a structure's fitness appears only once in the archive.

**Test.** `tests/peer/test_winners_weights.py`.

**Cost.** Up to 32 repeats. Until they end, the answer is marked as one draw.
