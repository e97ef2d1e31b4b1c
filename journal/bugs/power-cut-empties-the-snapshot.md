# A power cut emptied the snapshot

**Found by** a model that tested power cuts.

**How it showed.** The project was edited, and the power failed 8 s after `run` or 12 s after `update`. The snapshot's file had 0 bytes, and the run could not resume.

**Cause.** The store was never synced, as the project was taken for a second copy. The run file that names it was synced, and written first.

**Fix.** `snapshot.store` syncs what it writes, and it comes before the run file or the update. A launcher's copy of an update brings its files along. A copy that cannot be read is an error that may pass, and no longer "not the run's".

**Test.** `tests/host/test_snapshot_selection.py`.

**Cost.** One sync for each file when a snapshot is stored, and one more at an update.
