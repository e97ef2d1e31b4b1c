# A peer without a launcher gave up on an unreadable folder

**Found by** a model that tested the operator's tools.

**How it showed.** `evoring peer` exited 2, which means that starting again would not help. P2 says that it waits.

**Cause.** A lack of permission was taken for a wrong path. Only a launcher tried again.

**Fix.** The peer says what it cannot read, and looks again each second.

**Test.** `tests/ring/test_unreadable_folder.py`.

**Cost.** A mistyped `--data` that leads into another user's private folder waits too.
