# `update` misjudged some files and edits

**Found by** a model that tested the move to the real folder.

**How it showed.** It pinned the run's own files and so held it. It dropped new patterns of `ignore` if an old one was respelt. It took `p /= x` in `breed` for harmless.

**Cause.** It knew nothing of what the problem writes, demanded a superset of the old patterns, and had no case for that operator.

**Fix.** It leaves out what the problem was seen to write, takes the nearest search file, and asks for `--same-fitness`.

**Test.** `tests/ring/test_updates.py`, `tests/host/test_snapshot.py` and `tests/host/test_edits.py`.

**Cost.** None.
