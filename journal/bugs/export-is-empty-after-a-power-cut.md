# A power cut left a finished export as empty files

**Found by** a model that tested the operator's tools, and by a model that read the code for faults.

**How it showed.** `export` exited 0 on ext4. The power was cut 7 s later, by copying the loop device under it. The folder was there, and 11 of its 12 files were empty.

**Cause.** The draft was renamed into place with nothing synced, and ext4 commits a name long before the data. `history`, `get --weights`, `predict --out`, plots and `data generate` synced nothing either. Run files were synced, but not the new folders above them, and a takeover left out the folders inside its copy.

**Fix.** `model/syncing.py` is the one place that syncs. A draft is synced whole, renamed, and then every folder above it is synced. Pipes and terminals are passed over. The cache of parsed logs and the memory of checks stay unsynced: each has a checksum, and is made again if that fails.

**Test.** `tests/results/test_power_cuts.py` notes every `fsync`, and demands one for each file as it ends up and for each name.

**Cost.** One sync for each file and folder that a command writes.
