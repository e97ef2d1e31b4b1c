# The user's uses of files were confused with the problem's

**Found by** a model that tested the move to the real folder.

**How it showed.** Edits arrived through forks, bytecode, copies and hard links, or during a turn. `grep -r`, `tail` and repeated saves held sound runs.

**Cause.** inotify does not name the process.

**Fix.** [The decision](../real-folder.md#who-used-a-file) lists each wrong guess and what replaced it.

**Test.** `tests/host/test_who_used_a_file.py`.

**Cost.** None beyond that decision.
