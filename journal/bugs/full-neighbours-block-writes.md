# Thirteen full neighbours blocked submits and the finish

**Found by** a model that tested the core under faults.

**How it showed.** With 15 neighbouring disks full among 32, a sixth of all submits got 503 at each try, and a stopped run did not finish.

**Cause.** A write asked only the 15 nearest peers, whether or not their disks were known to be full.

**Fix.** It then goes on to the next three peers that are not known to fail, and to twelve more at random, which differ with each try.

Asking every peer was rejected: with all of 600 disks full, each result would cost 600 messages a try.

**Test.** `test_a_submit_is_archived_behind_fifteen_full_neighbours` in `tests/peer/test_far_stand_ins.py`.

**Cost.** A write that fails may ask twice as many peers.
