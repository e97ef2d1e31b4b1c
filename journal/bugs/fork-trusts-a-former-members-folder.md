# A fork judged the old run by a former member's folder

**Found by** a model that tested forks on real processes.

**How it showed.** In two ways. An upgraded fork whose first machine had been drained from the old run took that day's members as final. It then finished without a later member's folder and called every rank exact, or waited for ever for one that had left. And a whole fork was refused as half imported, on a machine that had been drained from it during its import.

**Cause.** One folder was asked a question about the whole run. A former member's folder knows only the day that it left.

**Fix.** Every folder's seal is noted in the run state, where the latest members win, and so does any seal that shows the old import as ended. A peer notes each folder that it has imported and of which the ring has no note, whatever the ring already knows. A command refuses a half-imported fork only if it sees at least half of its members' folders. Otherwise the new ring decides, and `status` says so.

**Test.** `tests/peer/test_old_seals.py`.

**Cost.** One number in the run state.
