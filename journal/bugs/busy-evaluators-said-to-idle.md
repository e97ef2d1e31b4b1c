# `status` blamed the disk while the evaluators were busy

**Found by** `test_files_ancestors_a_stuck_peer_and_a_restart`, once, on a loaded machine.

**How it showed.** For 49 s the headline said "needs attention" where it should have named a stuck peer. The obstacle was not recorded.

**Cause.** A peer took every result beyond the second that waited for its sync for an idle evaluator. But quick evaluations are ordered far ahead, so several results can wait while the evaluator never does.
In the failed run, the saved rows of peers 0 and 2 have `slow_disk` at 59 and 61 s, with evaluators that had idled for under 5% of the run.
In virtual time, evaluations of 50 ms with syncs of 0.12 or 0.2 s give that obstacle with no idle time at all. Only the status and the name of idle time follow from this figure.

**Wrong guesses.** We first read the saved rows as having no flag, and blamed a stale `lost_leaders` by elimination. Peer 0's own table has none: the flag came and went around its threshold, and only the other peers' tables had caught it.
The change of that day to the headline was innocent too. It touches only a ring that is called healthy.

**Fix.** No more evaluators count as idle than have no order.

**Test.** `test_status_does_not_blame_a_disk_whose_syncs_leave_the_evaluators_busy`.

**What else took that headline.** Four real rings shared three busy cores and a disk, and all but stopped for about 12 s. Two then said `slow_disk`, which was true.
In one, a peer that was blocked afterwards was still not called stuck 35 s later, apparently since jobs that had been so long raise the limit. So the test needs a quiet disk, and is now marked `deadline`.

**A pause hid the stuck peer too.** We then froze the test's processes for 2 to 6 s, every 5 to 15 s. In two runs of three, the blocked peer was not named within 60 s.
A job's silence leaves pauses out, but the length of the longest job had them. Beside jobs of 25 ms, one of 4 s raises the limit to 100 s, and that fades over hours.
The pool now takes a pause of over 2 s off the longest job (`tests/host/test_paused_jobs.py`). All three runs that reached that step then passed.
A fourth waited 30 s in vain for "Further back", and that is open. The page reads a line of ancestors once, and stops at a read that takes over 6 s; or else the line was still loading. The panel was not recorded.
