# An old copy stood for a ring whose disks had been deleted

**Found by** a model that tested the operator's tools.

**How it showed.** The first machine of a restored run was drained, and its peer's folder deleted. `backup --dir` there exited 0 with the state of the restore, and `export` called that exact. An outdated `gathered/` did the same.

**Cause.** The refusal to read a minority of the disks needed at least one disk.

**Fix.** No disks count as a minority. `export --partial` still reads the copy, says that the ring may have gone on, and calls no rank exact.

**Test.** `tests/results/test_gathered.py`.

**Cost.** None.
