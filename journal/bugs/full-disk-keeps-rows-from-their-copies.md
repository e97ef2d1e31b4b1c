# Rows that a full disk refused had no copy

**Found by** a model that tested the ring's core.

**How it showed.** One disk of four was full for 40 s. A kill then cost all 379 rows of that time.

**Cause.** Refused rows were offered to the holders only at an exit or a leave.

**Fix.** They are offered at every look, as one growing file in memory, which is written once the disk has room. At first the open segment then took the later rows, which put them out of order. It is now closed.

**Test.** `tests/host/test_history_durability.py`.

**Cost.** Up to 64 MB of memory while the disk is full. Rows behind a disk that hangs still get no copy, since one thread does all the work.
