# A file that the user had copied over evoring's was deleted

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** After `cp` onto a file of a working copy, an update that dropped the name removed the user's file.

**Cause.** The record had the digest and the inode, and `cp` keeps both.

**Fix.** It has the time of the inode's last change instead.

**Test.** `tests/host/test_working_copies.py`.

**Cost.** A copy that has been linked, or given another owner or mode, is no longer replaced by an update. If the problem reads it, the run is held until the user removes it and restarts the peer.
