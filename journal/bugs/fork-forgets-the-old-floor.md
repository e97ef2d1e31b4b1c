# A fork called ranks exact that its old run had dropped

**Found by** reading the code after the same fault had been mended in restores. A real fork of a run with 10 leaders into one with 500 kept every score, and called all 500 ranks exact. Its history listed better results than those at the bottom.

**Cause.** Only a restore took over the old floor and the old gap, below which results are known to be missing.

**Fix.** A fork takes both from every part whose scores it keeps. It does not if it scores all again, as the old ranks then mean nothing. Nor does it with `--drop-peer` or `--drop-code`: a bad machine's scores may have set the floor, and no true result would ever be exact. Those forks rank only what they have imported or found.

The checker had demanded the wrong answer. It owed a fork only the old leaders, and wanted as many exact ranks as fit, so 13 of 80 random forks failed on the fix. It now owes every old result whose score is unchanged, and wants exact ranks only down to the old run's last leader. All 80 pass, and 2 fail without the fix.

## A leader that had lost every copy

With the third leader deleted from every folder, the old run called 2 ranks exact and a real fork of it 9. The old ring knows of such a loss only by polling, so it is in no gap, and one folder cannot tell it from a leader that others hold.

| Option | Verdict |
|---|---|
| Put the old index into the new one | Old scores would enter the list even where a result is scored again |
| Have the old ring save what its polls miss | It says nothing of holders whose folders are given up later |
| Let `evoring fork` compare all folders | With local disks no process sees them all |
| **When the import ends, each reader looks for the old leaders in the new index** | Built. If one is absent after a later poll, the gap is raised to it, and the finish waits for that |

At first the list of old leaders was only in the readers' memory. If every reader restarted before the next poll, or before the last missing folder was given up, the fork called ranks exact below the lost leader for good.
A reader now saves those that the index still lacks with its islands, in the commit that marks the folder as read. So they come back from any disk or copy, and go to the heir of a reader that leaves.
To read the seals again after a restart would have stored nothing, but the folders may be gone by then.
Until that poll, ranks below the lost leader were still called exact. A reader now reports each old leader that the index lacks as overdue, from the moment that it knows of it.

**Tests.** `test_nor_in_a_fork_that_keeps_the_old_ranking` in `tests/ring/test_restore.py`, and `test_no_rank_is_exact_at_or_below_an_old_leader_that_no_folder_holds` and the test after it in `tests/peer/test_imports.py`.
