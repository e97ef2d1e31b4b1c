# An edit from afar of a file that a lasting program had mapped went unseen

**Found by** an earlier review, as a known issue.

**How it showed.** Scores counted until the next look at all declared files.

**Cause.** Only the worker's own mappings were looked at.

**Fix.** Those of its descendants are too.

**Test.** `tests/host/test_snapshot.py`.

**Cost.** None worth measuring.
