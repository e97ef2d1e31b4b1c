# A holder whose disk hung kept repair from using the healthy holder

**Found by** a model that tested the fixes for slow disks. The code before them lost entries too.

**How it showed.** In a ring of four, one holder's syncs hung and another died. The fourth peer, whose core was full, copied half of the entries and then no more. When the last holder died 31 s later, 23 to 31 of 52 acknowledged entries were lost, in 4 of 5 runs.

**Cause.** The hung holder went on offering its entries from memory. The receiver asked it for a batch, and asked nobody else for those until the call had timed out. The next offer could claim them again. `rescue` would have got round that, but waits while a core is full.

**Fix.** Entries whose pull has waited 5 s may be pulled from another holder.

**Test.** `test_a_holder_whose_disk_hangs_does_not_hold_up_repair_from_one_that_works`. With the finder's script, on real peers, every entry had a new copy after 6 to 8 s, in 5 of 5 runs.

**Cost.** Where a batch takes over 5 s for another reason, as on a link under about 1.3 Mbit/s, it can be sent twice.
