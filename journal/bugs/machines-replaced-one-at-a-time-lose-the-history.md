# Machines that lost their disks one at a time lost old history, under "none is missing"

**Found by** a model that tested the operator's tools.

**How it showed.** Each of four machines in turn got a new disk, and the next went when `status` was healthy with no copy missing. 939 of 1,258 old rows were gone. Two machines that died 120 s apart cost 158 of 1,534.

**Cause.** A closed file was looked at every 32 s, even if its other holder had come back empty. A holder that was down kept its place for 300 s. And `status` knew nothing of the history's copies.

**Fix.** When a holder returns, all that it held is checked at once, and counts as missing in `status` until then. One that is down keeps its place for a second for each MB that its partner holds, from 15 to 90 s.

**Test.** `tests/peer/test_history_repair.py`.

**Cost.** With full histories, an outage of over 90 s now moves up to 400 MB, where it took 300 s. Each restart costs its partners a small message for each file that it holds.

**Tried and failed.** No wait at all would move those 400 MB for every crash. The metric of missing copies leaves the history out: in a large ring some restart is always being checked, and its alert would never end.
