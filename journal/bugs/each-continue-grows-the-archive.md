# Each `continue` grew the archive by a whole leaderboard

**Found by** a model that checked a record of clients' requests.

**How it showed.** Five times stopped and continued, a ring with a budget of 10 MB held 30.

**Cause.** Every finish archives all the leaders, and what is archived stays. An improving search then needs the leaders' room again.

**Fix.** `continue` asks every peer for its fullest segment. If another leaderboard could take that past twice its budget, it gets 507, with a value of `archive.disk_mb` that is enough. `minimize` has no such setting, so it raises the budget itself, and says so.

**Test.** `tests/peer/test_submits.py`, `test_a_run_is_continued_only_while_its_disks_have_room_and_the_remedy_works`, and `tests/optimize/test_many_calls.py`.

**Cost.** One poll for each `continue`. A ring that has shrunk below its archive's size needs more room before it is continued.

**Tried and failed.** Rejected: archiving at the finish only the leaders that fit. A bounded disk, "never evicted", "all leaders are archived at the finish" and endless continuing cannot all hold, and that would have given up the third in silence.
