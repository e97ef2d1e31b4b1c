# A gathered result hid one that came after the finish

**Found by** a model that tested the operator's tools.

**How it showed.** A retired machine returned after the finish with a better result, and the launcher was stopped before it had gathered again. `best` fell, `export` called wrong ranks exact, and `backup` exited 0 without the result.

**Cause.** A gathered result counted as current until a `continue`, and the disks beside it were then ignored.

**Fix.** It is current only while no disk that has followed the ring to the finish knows of a further evaluation, leader, elite or acknowledged entry. The count alone would not do, since a result may arrive after it. For that reason a launcher that keeps serving also gathers again when the ring has a leader that the gathered result lacks.

**Test.** `tests/results/test_gathered.py`.

**Cost.** Reading a gathered folder also lists its disks. If they know more and are a minority, the ring must be asked, or the disks named.
