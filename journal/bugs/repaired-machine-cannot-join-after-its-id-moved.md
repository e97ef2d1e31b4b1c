# A reinstalled machine could not join again once its id had been given to another

**Found by** a model that tested the operator's tools.

**How it showed** A machine died, and `launch --ids` replaced it. It was reinstalled and launched as before. It was given its old id, found that alive elsewhere, and exited 2, which is final under systemd (2 of 2).

**Cause** A member's seat, the hash of its first machine and folder, is in the config for good. `launch --ids` moves the id and leaves the seat behind.

**Fix** A machine and folder have 16 seats. An applicant takes the one whose member was last seen on its own machine, or else the first free one. So it joins as a new peer, and finds that new id after the next wipe.

At first an id that had never been heard from counted as moved too, since a standing order gives it a row with no machine. A newcomer that died before it learned its id then got a second one, and the first held up the finish.
The simulator found that, in seed 92000019 on `7952ad1`. Such an id has not moved.

**Test** `tests/peer/test_moved_ids.py`, `tests/peer/test_unused_grants.py`.

**Cost** If the replacement has died too, the first machine does not get the id back by itself.

**Tried and failed** Rejected by reasoning: asking whether the member is up, since a replacement that is rebooting would lose its id, and a process that has just been killed still counts as up. Moving the seat in the config would cost an epoch for every move, and under Slurm every requeue is one.

## Another folder of the same machine

**How it showed** An id was started in a second folder, and the first was wiped and launched as before. It exited 2, on real peers.

**Cause** A row names a machine, and no folder.

**Fix** Before an applicant takes the id of a seat, it asks the address in that id's row. If a process answers there with that id, it passes the seat over. Unlike a row, an answer cannot come from a process that has just been killed. Of several seats, it takes that of the latest id.

**Test** `tests/ring/test_id_in_another_folder.py`.

**Cost** Up to 0.6 s at the start of a wiped peer whose last process had another address, and is not yet known to be down. If the second folder's peer is down at that moment, the first still gets the id.
