# A copy of islands that was damaged on its holder's disk was never mended

**Found by** a model that reviewed the checker's excuses.

**How it showed.** In the simulator, 25 candidates of a copy were damaged while their holder was down. 20 s after its return 21 still were, and only those that the search had displaced were gone. So damaged disks added up, however far apart.

**Cause.** A copy grows by differences, and was read only when its owner needed it. Only the archive was read in the background.

**Fix.** A holder reads its copies in the same way: 3 s after a start, and every 6 hours (`SnapshotStore.scrub`). It forgets what is damaged, and fetches that with the owner's next change.

**Test.** `test_a_copy_that_was_damaged_on_its_holders_disk_is_mended` in `tests/peer/test_damaged_copies.py`.

**Cost.** Each start reads the copies once, at most 320 candidates a second: about 60 MB in 8 s for `kestrel`'s islands. The copy of an owner that is down waits for its return.
