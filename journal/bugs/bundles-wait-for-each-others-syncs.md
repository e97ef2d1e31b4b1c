# Bundles waited for each other's syncs, and entries were lost

**Promise:** P1. **Found by** an older reproduction on real processes, once its weights of 400 KB had become bundles. No release had it.

Every sync took 8 s. One holder was killed, and the other two 31 s later. Of their 36 acknowledged entries, 21 were lost.

## Cause

Small weights share one commit of the database, however many there are. Each bundle has three syncs of its own: the file and two folders. A peer fetched six at a time, and a fetch kept its place
and its lender's turn until its last sync had ended. So repair moved six entries in 24 s. A fetch that had only its sync left was also given up when its source fell silent.

## Fix

A turn ends with the last byte. Up to 256 syncs then run side by side, and need no source. Nothing was lost with syncs of 8 s or of 12 s, in one run each.
`test_many_bundles_share_the_time_of_one_slow_sync_and_outlast_their_source` fails without it.

## A thousand bundles

A peer that lacked over 256 bundles still needed a round of syncs for each 256. Now 1,024 run side by side, and the name of the bundles' folder is synced once, and not with each bundle.
One real peer of three was wiped, and took 1,000 entries of 300 KB onto a disk that needed 6 s for every sync. These are single runs, both with the folder's name synced once.

| Syncs at once | All files in place | All segments confirmed |
|---|---|---|
| 256 | 45 s | 62 s |
| 1,024 | 18 s | 32 s |

That is still just over 30 s. The simulator counts one sync for a bundle where a real disk takes two, so its test passes.

**Test.** `tests/peer/test_many_slow_syncs.py`, and `test_a_limit_on_threads_fails_no_more_than_one_call` in `tests/host/test_bundles.py`.

**Cost.** On such a disk a peer has up to 1,024 more threads, and took 240 MB more memory. A thread that cannot be started now counts as an error of the disk. Each further 1,024 bundles still take a round.
With 4,096 at once, 4,000 bundles are repaired in time in simulation. That was not kept, since it only moves the limit, and would take about a gigabyte.

**Later.** [A change of design](../shared-syncs.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
