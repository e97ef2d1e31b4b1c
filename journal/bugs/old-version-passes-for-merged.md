# Results that turned up after 16 restarts were dropped

**Found by** a model that tested the core.

**How it showed.** A peer was cut off, found leaders, and died. Its id went on from another disk, and was restarted 17 times. Then the old machine came back with its disk. None of its results reached `top`, whose ranks were called exact,
and the disk's copy was deleted. After 3 restarts they were all merged. A holder that returned with the only copy lost it in the same way.

**Cause.** A version vector names the last 16 sessions, and took every older one for covered. The vector only knew that it could no longer tell.

**Fix.** `includes` is true only of a session that the vector names. A version from beyond the watermark is merged like any fork, and then named in a second short list, `late`, so that it is merged once.
Only the counts and the report of losses still take such a session for settled (`is_past`), since merging twice does no harm and counting twice does.

**Test.** `tests/peer/test_old_versions.py`, with the old disk and with a holder. `test_a_long_line_of_lives_stays_short_and_keeps_its_count` had demanded the wrong rule, and now asks `is_past`.

**Cost.** A field is appended to the stored vector. The evaluations of a version that is merged so late are not added to the peer's count.

**A bug that the fix brought out.** A model that tested the core saw a peer that had `resumed` report a loss, when an old holder returned to a ring that had grown. The late merge weighed the start's answers again, against the new voters. A proof now stands (`test_an_old_copy_that_turns_up_in_a_ring_that_has_grown_is_no_loss`).

**What it broke.** A former fallback keeps its copy as a cache, and shows it to each new session. At the 17th it was merged again, with its old members and waiting children, and the restart report named a fork that never was.
A holder now discards a cache that its owner has confirmed once that owner has restarted 8 times. One that is away for all the next 8 restarts still has its copy merged again.

**Rejected without a trial.** A longer vector only moves the limit, and travels with every change of a state.
