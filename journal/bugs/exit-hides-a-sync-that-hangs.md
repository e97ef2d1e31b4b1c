# An exit hid results that were lost behind a sync

**Found by** seed 200200014, with objectives and bundles: a disk fills, then stalls, and its peer gets SIGTERM. It exited with 0, and came back without 223 results.

**Cause.** A result enters the state only once its bundle is synced, and later ones wait behind it. The exit counted these only if a sync had failed in the last 2 s. One that hangs never fails.

**Fix.** It also counts a sync that has taken over 5 s, plus 1 s for each 10 MB. The peer then says that results are lost, though its spool may still bring them back.

**Test.** `test_so_does_one_that_exits_while_that_sync_hangs`.
