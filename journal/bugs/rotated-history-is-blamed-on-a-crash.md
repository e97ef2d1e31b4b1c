# Rows that had made room were said to be lost with a crash

**Found by** a model that tested the core under load and faults.

**How it showed.** Five healthy peers passed `history.disk_mb`, and `history` said that 1,162 rows "were lost with a crash or a failing disk". The total was right.

**Cause.** Each disk rotates by itself, so an old segment can survive on an idle holder while a later one goes. The reader called only the rows before the first one rotated.

**Fix.** For a peer that has rotated, rows between two segments of one session are called rotated too, since a crash takes only a session's end. For its other gaps both causes are named.

That alone made a lost segment of such a peer pass for rotated. So a disk also leaves an empty file named after the latest segment that it has deleted, and only a gap that begins before that segment is called rotated.

**Test.** `test_an_old_segment_that_outlives_a_later_one_is_no_sign_of_a_crash` in `tests/host/test_history_by_session.py`. `test_a_lost_segment_of_a_peer_that_has_rotated_is_not_called_rotated` in `tests/host/test_history.py`.

**Cost.** One more empty file for each peer, which is copied after each rotation. A lost segment still passes for rotated if it is older than a rotated one, or follows one directly (`tests/known_issues/test_rotation.py`). Telling those apart needs the rows' numbers in the mark.
