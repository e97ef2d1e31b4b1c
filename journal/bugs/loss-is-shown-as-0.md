# `status` showed a loss as 0

**Found by** a model that checked records of clients, on a full core, and by another in a finished ring.

**How it showed.** The count went from 22 unfound entries to none at all, and only later to 13 lost. In a finished ring that kept serving, 140 entries were out of reach while both counts were 0 for good.

**Cause.** Four shortcuts each hid the count. An overloaded holder of the token never searched. A crowded one did not while readers took every census. `status` hid the unfound entries as soon as every member was up. And nothing was counted after the finish, since peers exit then.

**Fix.** The first three are deleted: an overloaded peer searches half as often, and the last verdict is shown until the next. If nobody is down, its obstacle says that the answer is not known yet. After the finish the count rests only for the 10 s in which peers exit.

**Test.** `tests/peer/test_late_counts.py`.

**Cost.** A full core makes one poll in 8 s while a segment is in doubt. After the last member's return, `unfound_entries` can stay above 0 for a few seconds although nothing is lost. The second shortcut had been put in to make one seed of a test pass.
