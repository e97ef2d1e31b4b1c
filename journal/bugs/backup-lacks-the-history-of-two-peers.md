# A backup exits with 0 without history whose two holders vanished meanwhile

**Found by** a model that read the code.

**How it showed.** In a mock of eight peers, both holders of a file fell silent after the first round. The backup had no history and named no lack. The command warns of unread peers, and the next backup adds their rows.

**Cause.** A backup does without two peers, but the history has only two copies.

**What failed.** `36a647e6` refused a backup that any two peers had left. A backup is meant to outlast that, as the first test of `tests/ring/test_backups.py` demands. A repeat would also have exited with 0 without the same rows, since those peers are then down from the start.

**Test.** `tests/known_issues/test_whole_backups.py`, which is expected to fail.
