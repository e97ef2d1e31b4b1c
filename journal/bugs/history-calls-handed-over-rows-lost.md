# After a replaced peer's hand-over, `history` called rows lost that it had written

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** `history` wrote 1,451 rows of 1,451, and said that 174 were lost. `status` counted 342 failures where there were 389.

**Cause.** The old and the new process number their rows on from the same count. At the hand-over the count jumps to their sum, and the jump passed for a gap. The counts of failures were merged by taking the larger.

**Fix.** **The false gap is open.** For the counts, the saved state has each session's failed, infeasible and pruned evaluations, and a merge adds what is new.

**Test.** `tests/peer/test_merged_counts.py`. The gap is shown by `test_a_hand_over_is_no_gap_in_the_history` in `tests/known_issues/test_archive.py`.

**Cost.** One more field in the saved state, empty without failures.

**Tried and failed.** Counting every row, whatever its number, was rejected: rows that a crash had rolled back would hide a real loss.

Noting each jump in the next row, and counting up to that many repeated numbers, was built and taken out again. It needed a change to an older test, and the model that reviewed that change rejected it:
rolled-back rows stood in for 20 that never arrived, and none was reported missing. `tests/host/test_history_of_two_processes.py` keeps that case. A false gap is the lesser evil. A fix needs rows to be counted by session.
