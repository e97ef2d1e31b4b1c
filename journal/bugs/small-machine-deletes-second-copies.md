# A small machine deleted the second copies of the history

**Found by** a model that tested the core.

**How it showed.** Machines ran 4, 1 and 1 peers, each of which filled 80% of `history.disk_mb`. The wide machine was lost after the finish, and took 759 to 1,352 of 3,600 rows.

**Cause.** Every folder had room for twice `history.disk_mb`. But each small machine holds the rows of two peers beside its own. It deleted the oldest, and confirmed them as rows that had had their time.

**Fix.** The room follows the placement. Outside a machine or zone with N times the evaluators of all the rest, it is N times as large. It never shrinks while the peer runs, since copies take a while to move to newcomers.

**Test.** `test_a_small_machine_has_room_for_the_rows_of_a_wide_one` in `tests/peer/test_machines_as_domains.py`, and `test_a_widened_folder_keeps_that_many_times_the_rows` in `tests/host/test_history_sizes.py`.

**Cost.** Such a peer may use more disk. With the default, it still stops growing on a disk with under 10 GB free.

**Tried and failed.** A refusal in place of the confirmation was considered, and not built. It keeps no row here, since both small machines are full. And once a ring's history has filled its room, every old file would be offered to one peer after another. So a holder whose own room is full still confirms rows that are older than all that it keeps, and notes them as deleted.
