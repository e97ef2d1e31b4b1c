# Bundles waited for each other's syncs, and entries were lost

**Promise:** P1. **Found by** an older reproduction on real processes, once its weights of 400 KB had become bundles. No release had it.

Every sync took 8 s. One holder was killed, and the other two 31 s later. Of their 36 acknowledged entries, 21 were lost.

## Cause

Small weights share one commit of the database, however many there are. Each bundle has three syncs of its own: the file and two folders. A peer fetched six at a time, and a fetch kept its place
and its lender's turn until its last sync had ended. So repair moved six entries in 24 s. A fetch that had only its sync left was also given up when its source fell silent.

## Fix

A turn ends with the last byte. Up to 256 syncs then run side by side, and need no source. Nothing was lost with syncs of 8 s or of 12 s, in one run each.
`test_many_bundles_share_the_time_of_one_slow_sync_and_outlast_their_source` fails without it.

A peer that lacks over 256 bundles still needs a round of syncs for each 256, which was not measured.
