# On slow disks, repair is too slow and acknowledged entries are lost

This bug is open.

**Found by** a model that tested the fixes to the protocol. The code before them loses entries too.

**How it showed.** Syncs were delayed on seven real peers. One holder died, and the two others 35 s later. With syncs of 4.2 s, 6 of 8 entries of 400 KB were lost; with 2 s, 7 of 30; with 3 s, 32 of 174 entries of 25 KB.

**Cause,** by reading. A new holder pulls at most 800 KB or 32 entries, and waits for their sync before it pulls more.

**To try.** Pull on while a write syncs, up to some megabytes. Nothing has been tried yet.

**Test.** `tests/known_issues/test_slow_repair.py`.

That tester also saw a drain that had not ended after 70 s, with syncs of 2.5 s. That was once, with no control.
