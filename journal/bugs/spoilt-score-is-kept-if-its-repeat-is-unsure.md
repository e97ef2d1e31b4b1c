# A score that a shared file had spoilt was kept if its repeat had read changed data

**Found by** a model that traced a chance failure of `test_a_score_that_a_shared_file_has_spoilt_does_not_outlive_a_kill`.

**How it showed.** A result had shared a file and scored 1.895. After a restart its repeat scored 0.895, yet the run listed 1.895.

**Cause.** `has_clashed` answered two questions at once: whether to do the job again, and whether to count a miss against the machine. A repeat with unchecked inputs cannot blame the machine, so it said no to both.

**Fix.** A score that does not repeat is never kept. The inputs decide only whether the miss counts.

**Test.** `tests/host/test_unsure_clashes.py`.

**Cost.** One more evaluation if the data changes between such a result and its repeat.

**What failed.** The chance failure came once, under load, and not in 36 more runs, 12 of them on 0.6.0. Its folder does not record the repeat's inputs, so this cause was found by reading, and may not be that failure's.
The other way to the same end is still open: a repeat that fails, or is declared void, leaves the first score standing.
