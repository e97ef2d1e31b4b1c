# A fork took stale islands from an old folder, and ignored the newer copies

**Found by** a model that tested the operator's tools. Another, which tested the fixes to forks, found the abandoned folder.

**How it showed** One disk of four was full for the last 30 s. Its peer saved on the others, and exited 0. The fork logged `imported` without 50 and 49 of its 60 members (2 of 2; 4 in the control). With local disks, the folder that a replaced machine had left behind settled its id, so the live folder was never owed. By reading, a fork also left out the spare copy of the best, and a wild result that was only in the spool.

**Cause** Copies were imported only for a folder that was damaged or given up. Versions were never compared.

**Fix** Whoever opens a folder tells the ring the version of its own islands and of its copies: the time of the latest start, and the count of evaluations. A folder with a newer copy counts as damaged, in whatever order they are read. If the copy is from [a later move of the id](fork-cannot-tell-a-restart-from-a-move.md), the folder was abandoned, and its id stays owed until the new one is read or `fork.without` gives it up. The members of a copy go to the peer that read the owner's folder. The spare best is imported like any result, and one from the spool is always scored again.

**Test** `tests/peer/test_imports_of_newer_copies.py`, `tests/ring/test_forks_take_loose_results.py`. The script now misses 4 of the 60, as in its control.

**Cost** The run state has three versions and an id more for each old peer until all folders are read. If the folders that hold a peer's copies are all abandoned too, nothing shows it.

**Tried and failed** At first the copies went into the islands of the peers that read them, as those of a lost folder did. They displaced those peers' own members: 31, 26, 21 and 24 of each 60 were missing, which is more in all than before the fix. The witness's note was rejected as the sign of a stale folder: a disk that takes no write at all has none.

At first any later start counted as a move. A model that tested the fix forked a backup that had been taken one machine after another, and three of four folders looked abandoned. Next, the later start also had to have reported a loss.
It also booted a replaced machine after the ring had stopped. That folder then had the latest start, and 46 of 60 members were missing. A copy with more evaluations now makes a folder stale, whichever began last.
The live folder was still not waited for in that case, and a restart on a full disk was, until [states named their last move](fork-cannot-tell-a-restart-from-a-move.md).
