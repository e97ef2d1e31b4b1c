# A reinstalled machine could not join again once its id had been given to another

**Found by** a model that tested the operator's tools.

**How it showed** A machine died, and `launch --ids` replaced it. It was reinstalled and launched as before. It was given its old id, found that alive elsewhere, and exited 2, which is final under systemd (2 of 2).

**Cause** A member's seat, the hash of its first machine and folder, is in the config for good. `launch --ids` moves the id and leaves the seat behind.

**Fix** A machine and folder have 16 seats. An applicant takes the one whose member was last seen on its own machine, or else the first free one. So it joins as a new peer, and finds that new id after the next wipe.

At first an id that had never been heard from counted as moved too, since a standing order gives it a row with no machine. A newcomer that died before it learned its id then got a second one, and the first held up the finish.
The simulator found that, in seed 92000019 on `7952ad1`. Such an id has not moved.

**Test** `tests/peer/test_moved_ids.py`, `tests/peer/test_unused_grants.py`.

**Cost** If the replacement has died too, the first machine does not get the id back by itself. An id that has moved to another folder of the same machine still keeps the first folder out.

**Tried and failed** Rejected by reasoning: asking whether the member is up, since a replacement that is rebooting would lose its id, and a process that has just been killed still counts as up. Moving the seat in the config would cost an epoch for every move, and under Slurm every requeue is one.
