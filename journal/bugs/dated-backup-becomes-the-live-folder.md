# A backup named `peer-0.20270106` became the live folder

**Found by** a model that read the code for faults, and by a model that tested the operator's tools.

**How it showed.** Each `peer-I` was copied to `peer-I.20270106` during a pause. The peers resumed in the backups without a word. When those were deleted, an acknowledged entry was gone and the best fell from 7.5 to under 2.

**Cause.** A takeover goes on in `peer-I.N`, and launchers took the highest number that they found for that.

**Fix.** A takeover puts an empty file into its copy that has the copy's own name, so it means nothing in a backup of that copy. A numbered folder counts only with that mark, or with the lock file that a launcher makes beside a folder that it has used. The lock file covers takeovers by earlier releases, and folders that were emptied. A takeover passes over a number that a backup has.

**Test.** `tests/launch/test_backups.py`.

**Cost.** Two `stat` calls for each numbered folder.

**Tried and failed.** The lock file alone was rejected: people delete lock files, and the peer would then go back to the folder from before the takeover. Counting up from 1 was rejected too, since `peer-0.1` is a likely name for a backup, and old folders may be deleted.
