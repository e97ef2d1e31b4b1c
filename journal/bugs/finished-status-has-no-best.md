# With slow syncs, the status at the finish had no best

**Found by** a model that tested restarts and the finish, once.

**How it showed.** On three real peers with slept syncs of 1.5 s, the first status that said `finished` had no best in 15 of 15 cases. `--watch` ends with that status.

**Cause.** A status gives the read of the best 1 s. Just after the finish, that read waits for a majority to sync the last config.

**Fix.** After the finish, a status waits longer, by four times what a write takes and at most 8 s. All 15 then had the best.

**Test.** `tests/peer/test_final_best.py`.

**Cost.** That wait, and only on slow disks. While the run goes on, a status on such disks may still say that no best can be read yet.
