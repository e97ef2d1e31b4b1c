# A training resumed from a stale checkpoint, and read-only checkpoints stayed

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** A training saved step 108, and resumed at 11. An ordinary user's run of 60 evaluations left 63 folders.

**Cause.** The training had gone on in a copy while a dead node held the lock, and the first folder was taken once it was free. `rmtree` cannot empty a read-only folder.

**Fix.** The folder with the highest step is taken. Folders are made writable before they are removed, but none behind a link.

**Test.** `tests/host/test_checkpoint_folders.py`.

**Cost.** None.
