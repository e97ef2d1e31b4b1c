# A damaged disk's weights passed for copies for a minute

**Found by** a simulated campaign: seed 600487724633 with `--zones`, on `6b307f9d`.

**How it showed.** 53 s after a peer came back on a damaged disk, two entries had their only intact copy on one other peer (P9). They had their second 6 s later.

**Cause.** A damaged file counts as a copy until it is read, and the reading after a start was held to 20 MB/s whatever it found. At that pace a disk with 100 GB takes 83 minutes. The `recover` in that run, which we suspected first, had no part in it.

**Fix.** Once one file has failed its check, the rest are read without pauses.

**Test.** `tests/peer/test_damaged_weights.py`. Of 30 damaged files, 5 were replaced in 30 s, and now all are. The seed passes on its commit with this change.

**Cost.** A disk with one bad file is read once at full speed. The first bad file is found no sooner than before.
