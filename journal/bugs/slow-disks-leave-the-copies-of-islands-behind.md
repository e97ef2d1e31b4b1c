# On slow disks the copies of islands stopped advancing

**Found by** a model that tested the fixes to the protocol.

**How it showed.** With syncs of 2.5 to 3 s and every peer up, a peer that lost its disk recovered a state that was 55 to 59 s old.

**Cause.** A delta got about 1.7 s. Its holder then pulled the state at 500 KB a sync, from a version that kept moving, and never had all of it.

**Fix.** A delta with candidates gets its full 5 s, unless packets are being lost, and every call also gets the time that this peer's own disk needs.

**Test.** The finder's script, on real peers: the state was then 0.8 s old with syncs of 1.5 s, and 6.6 and 14.7 s old with 3 s. `test_copies_of_islands_advance_on_slow_disks` tries the same in the simulator, but passes without the fix too. So no test in the repository shows this bug yet.

**Cost.** Where only streams are dropped, the first delta waits 3 s longer before its holder pulls.
