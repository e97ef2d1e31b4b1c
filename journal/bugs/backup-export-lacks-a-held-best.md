# A backup's export lacked a best that was being evaluated again

**Found by** a model that tested the operator's tools.

**How it showed.** A search was interrupted while it checked a result that stood far out. The export of its folder had that result, with a note. The export of its backup had neither.

**Cause.** `export` looked for such results only in the peers' spools, and not among those that a backup lists as in doubt.

**Fix.** It takes those too, with the same note and no exact rank.

**Test.** `tests/optimize/test_held_export.py`.

**Cost.** Until the run has finished, a backup's export also shows such a result of a peer that has been retired.
