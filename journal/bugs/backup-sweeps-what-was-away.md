# A backup deleted files that its own volume had hidden for a moment

**Found by** a model that tested the operator's tools.

**How it showed.** The mount of `--out` was away while a repeated backup checked its files. It exited 0, and deleted all 416 rows that the ring had rotated.

**Cause.** An absent file counted as lost, though the backup's mark had gone too. An absent seal likewise named no file.

**Fix.** An absence counts only if it is seen before and after the folder is seen in place. The writer also checks that before it writes a seal or deletes a file.

**Test.** `tests/ring/test_fork_of_absent_volumes.py`.

**Cost.** A backup fails if its volume is mounted again meanwhile.
