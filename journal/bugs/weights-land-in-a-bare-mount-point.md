# Weights that were written under a missing volume counted as copies

**Found by** a model that tested the fixes to the ring.

**How it showed.** Three volumes were away for a second. Up to three leaders ended without weights.

**Cause.** Their folder was made anew in the bare mount point, and the remount hid it.

**Fix.** A file is settled only while the path leads to the folder that the peer first opened.

**Test.** `tests/host/test_bundles.py`.

**Cost.** A peer whose folder of weights was moved for good stores none until it is restarted.
