# The best fell without `recover` when one of a lost majority was retired

**Found by** a model that tested the operator's tools.

**How it showed.** Three of four machines lost power. Two came back from a backup and one never did, and the fourth had missed the best. Reads were refused until the standing order retired the absent one. Then the best fell from 2.5 to 2.0, under "healthy".

**Cause.** Only disks that said so counted as lost. A retired voter is not waited for, and says nothing.

**Fix.** It counts as lost unless it has answered.

**Test.** `tests/peer/test_lost_disks.py`, `test_a_retired_peer_counts_towards_a_majority_of_lost_disks`.

**Cost.** Such a ring needs `recover`.

The checker then expected such a ring to vote again by itself, and failed seed 102000334 on `b024041`. It now counts the retired as the guarantee does, and the same run passes.
