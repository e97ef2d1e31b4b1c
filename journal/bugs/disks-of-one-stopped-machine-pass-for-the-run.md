# The disk of one stopped machine passed for the whole run

**Found by** a model that tested the operator's tools.

**How it showed** One machine of three was stopped while the ring ran on. There, `history --dir` exited 0 with "396 rows, 198 missing" of 1,361, and `export --dir` called 5 ranks exact (2 of 2).

**Cause** "No peer runs in this folder" was taken for "the ring has stopped". That holds for `run`, and not for `launch`.

**Fix** `export`, `history`, `failures`, `plot` and `reevaluate` read a folder of `launch` only if it has the disks of most voters. Otherwise they refuse, and name `--at` and `--data`; `--partial` works too. With under half of the members' disks no rank is exact, and `history` says how many it read. `best`, `top` and `get` already needed every member's disk.

**Test** `tests/ring/test_disks_of_some_machines.py`.

**Cost** After a ring with local disks has stopped, `export --dir` on one machine needs `--partial`. `status --watch --dir` [had the same fault](watch-trusts-one-disk.md).

**Tried and failed** Rejected: asking the other peers instead. A disk has their addresses for peers, and none for clients.
