# A copy of a retired peer's islands on a dead disk held up the finish for ever

**Found by** a model that checked a record of clients' requests.

**How it showed.** One disk of six hung or gave errors, and its neighbour was retired. After `stop` every peer was done, and 75 s later the run had not finished. The drain that `status` advised never ended either.

**Cause.** A holder votes against the finish until it has adopted the islands of each former member, since their outboxes may hold leaders. This one could not read them. The two other holders had adopted them long before.

**Fix.** After 20 s in which its disk keeps failing, it leaves that copy to the other holders, as a leaver does with the history. It goes on trying. If it is drained meanwhile, it says what it has left behind.

**Test.** `tests/peer/test_dead_disks.py`, `test_the_run_finishes_though_a_copy_of_a_retired_peer_cannot_be_read`.

**Cost.** If that copy was the only one and the disk recovers, its results come after the finish, as a lost disk's may.
