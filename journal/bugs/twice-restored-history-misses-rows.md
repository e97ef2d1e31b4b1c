# A history that was restored twice counted rows as missing

**Found by** a model that tested the operator's tools.

**How it showed.** All 1,500 rows of a run of the first release were there, and 300 were called missing.

**Cause.** Earlier rings' peers of one id count as one writer, and rows without a session were counted only along its longest line.

**Fix.** They also count beside that line.

**Test.** `tests/results/test_whole_copies.py`.

**Cost.** None.
