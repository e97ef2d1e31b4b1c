# The restore of a ring that had shrunk dropped leaders

**Found by** a model that tested the operator's tools.

**How it showed.** A ring that was drained from 8 peers to 3 lost up to 103 of 200 leaders in a restore.

**Cause.** The room for leaders follows the most segments that a ring has had, and the restore guessed that from its last members.

**Fix.** The seal has the figure.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** A backup of 0.4.0 lacks it, so take a new one.
