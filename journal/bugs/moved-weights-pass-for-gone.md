# Weights in a moved folder pass for gone after a restart

**Found by** a model that read the code.

**How it showed.** A store was opened while its plain `bundles/` was moved away. After the wait of two minutes, it called their files gone. If no other peer has them, `lineages` and backups then [do without those results](long-absence-deletes-the-islands.md) until the folder is back.

**Cause.** Only a volume of its own leaves a mark. A moved folder looks like a deleted one.

**What failed.** In `36a647e6`, a process that started without its folder never called a file gone. That broke the last test of `tests/peer/test_absent_storage.py`. It would also leave every backup incomplete after a real deletion, and forget its doubt at the next restart once it has new weights.

**Test.** `tests/known_issues/test_whole_backups.py`, which is expected to fail.
