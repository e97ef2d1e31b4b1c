# An old or partial gathered result hid later ones

**Found by** a model that tested the operator's tools.

**How it showed.** After a `continue` of a ring that kept serving, `best` fell from 5.0 to 2.0, and `backup` exited 0 without a submit. After an incomplete gathering, `backup` gave the finish before.

**Cause.** `gathered.ok` was trusted unless a launcher had removed it, and some commands opened the last whole seal while others opened the latest.

**Fix.** The seal names its finish, and is current only while no disk knows of a later `continue`. All readers go through `gathered.source_of`. A launcher that keeps serving gathers each finish.

**Test.** `tests/results/test_gathered.py`.

**Cost.** None.
