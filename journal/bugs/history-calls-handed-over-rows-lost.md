# After a replaced peer's hand-over, `history` called rows lost that it had written

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** `history` wrote 1,451 rows of 1,451, and said that 174 were lost. `status` counted 342 failures where there were 389.

**Cause.** The old and the new process number their rows on from the same count. At the hand-over the count jumps to their sum, and the jump passed for a gap. The counts of failures were merged by taking the larger.

**Fix.** The row after a jump says how many numbers were skipped. Up to that many rows with repeated numbers now count, so rows of the old process that did not arrive are still reported. The saved state has each session's failed, infeasible and pruned evaluations, and a merge adds what is new.

**Test.** `tests/host/test_history_of_two_processes.py`, `tests/peer/test_merged_counts.py`.

**Cost.** One more field in the saved state, empty without failures. A jump is only noted between two rows of one process. If the hand-over comes before its first row or after its last, `history` still reports the gap.

**Tried and failed.** Counting every row, whatever its number, was rejected: rows that a crash had rolled back would hide a real loss.
