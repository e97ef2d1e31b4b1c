# A restored `minimize` undid `stop-rules` and `configure`

**Found by** a model that tested the operator's tools.

**How it showed.** A budget that had been raised from 100 to 400 was 100 again, and the call returned as complete. A raised timeout was gone too, so sound points failed.

**Cause.** A restore wrote the ring's rules and settings only into the run file. The call took its own old rules for an edit, and replaced the file's whole `problem`.

**Fix.** The restored ring is founded with the settings, as a rescoring's is. A backup notes the rules of the file or call that were last applied, and only others than these count as an edit. A call that resumes also repeats old results with the configured timeout, and not its own.

**Test.** `tests/results/test_backup.py`.

**Cost.** A resume reads the folder's seal once more. A backup of an earlier release, or one that is taken away from the ring's folder, knows only the rules with which the run began.
