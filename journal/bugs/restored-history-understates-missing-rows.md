# The history of a restored run understated its missing rows

**Found by** a model that tested backups.

**How it showed.** `history` said that 3,662 rows were missing, where 4,074 were. It showed in one of two runs with a killed peer that had deleted rows for room.

**Cause.** In a restored run, every old peer is a former member, whose rows count in two steps: those of its last line of sessions, and those of any other line. A descent says which sessions are one line, and it is deleted for room with the rows around it.
But another holder may keep rows from before it. Those were counted by their numbers in the first step, and again in the second, as a line of their own. In a scripted case, `history` said 5 for 40.
The two runs were not kept, so it is not shown that this was their cause. It needs just what they had: a restart, rotation and a restore.

**Fix.** The second step leaves out the sessions that the first has counted by their numbers.

**Test.** `test_no_row_counts_twice_once_a_descent_has_gone_for_room` in `tests/host/test_history_by_session.py`.

**Cost.** If a former member really had two lines, and their descents are gone too, the rows of the shorter one may be called missing although they are there.
