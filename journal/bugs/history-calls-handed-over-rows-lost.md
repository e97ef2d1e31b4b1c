# After a replaced peer's hand-over, `history` called rows lost that it had written

**Found by** a model that tested the fixes for hand-overs, forks and launchers.

**How it showed.** `history` wrote 1,451 rows of 1,451, and said that 174 were lost. `status` counted 342 failures where there were 389.

**Cause.** The old and the new process number their rows on from the same count. At the hand-over the count jumps to their sum, and the jump passed for a gap. The counts of failures were merged by taking the larger.

**Fix.** Rows are counted by session (`model/gaps.py`). A row names its session and its place in it. Whenever a state takes in another, the peer adds a small file to the history, a *descent*, with the evaluations of each session that its count now stands for.
A row is missing if a descent names its place and no file has it. So a jump is no gap, and a row that a crash rolled back stands in for no other. For the counts of failures, the saved state has each session's part, and a merge adds what is new.

**Test.** `tests/host/test_history_by_session.py`, whose random stories of 60 sessions demand the exact number, and `tests/peer/test_merged_counts.py`. Counting by number again fails 22 of the first file's 25 cases, and each of seven smaller undoings fails some.
But all passed when the breeder gave its rows no session. `tests/ring/test_history_by_session.py` fails then, and also when the client or the reader of disks drops the session.

**Cost.** About 40 bytes a row before compression, one or two small files for each restart, and two fields in `/v1/ring`. Rows of earlier formats are still counted by number, and so are those before a session whose descent was on a lost machine only.
Of a former member the reader knows no count of its own, so it takes the highest that the files show. If two lines of its sessions were adopted apart, the rows of the shorter are called missing.

**Tried and failed.** Counting every row, whatever its number, was rejected: rows that a crash had rolled back would hide a real loss.

Noting each jump in the next row, and counting up to that many repeated numbers, was built and taken out again. It needed a change to an older test, and the model that reviewed that change rejected it:
rolled-back rows stood in for 20 that never arrived, and none was reported missing. `tests/host/test_history_of_two_processes.py` keeps that case.

A descent as a line among the rows would take less code, but programs that read those files expect a row on every line. As a field of the next row it misses a hand-over after the last evaluation.
