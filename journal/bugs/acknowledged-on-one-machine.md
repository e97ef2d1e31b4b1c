# Entries were acknowledged with all their copies on one machine

**Found by** a model that tested the core.

**How it showed.** Three machines ran three peers each. One lost its network, went on acknowledging submits, and then lost its disk. 66 of 80 acknowledged entries were gone. Slow disks on the other two also gave answers that named only one machine.

**Cause.** Stand-ins on the same machine completed the count. A write waited about a second for another machine, and a promotion did not ask for one.

**Fix.** Neither a submit nor a promotion archives an entry whose holders share a machine, unless that runs over five sixths of the members. A submit waits for the other machines' answers, and stays in the outbox without them.

**Test.** `test_nothing_is_archived_on_one_machine_of_three` in `tests/peer/test_two_machines.py`.

**What the fix broke.** Until then a refused submit had been rare and brief. A model that tested the fix on real peers found four hangs, all now fixed:

| Hang | Fix |
|---|---|
| 32 refused submits filled the window of deliveries, so no leader got copies and the run could not finish | They rest outside the window, and go last |
| One live peer on another machine was too small a share to be asked, though P1 promises a copy there | Both rules now count the members |
| A restore could not be stopped while the second machine was full | Like a finish, it then does without that machine |
| A peer with a refused submit could not leave | That submit goes with its islands |

Their tests are the last three of that file, and the last of `tests/peer/test_imports_of_a_backup.py`.

**Cost.** While all other machines are down, cut off or full, submits get 503, leaders are not archived, and a fork's import of archived results waits.

**The finish.** At first the finish and a stopped restore still archived on one machine, since we thought that the run could not end otherwise. It can: it ends with those entries pinned but not archived, as it does when fewer than three disks have room, and archives them once there is room.
That corrects the label, and adds no copy. The tests are `tests/peer/test_finish_on_one_machine.py` and `test_nor_does_it_archive_its_entries_before_there_is_room`.
