# A noisy `minimize` mixed the scores of old and edited code in child Pythons

**Found by** a model that tested the Python library.

**How it showed.** A module was edited during the call, or between two. The function ran it by a shell script that set `PYTHONPATH`, and the result had 60 old and 60 new scores. Through `joblib.Parallel`, an edit during the call gave 77 and 31.

**Cause.** What inotify showed of sources was dropped, since child Pythons report their imports. They do not under their own `PYTHONPATH`. And a reported import was dropped if the caller had imported that module too.

**Fix.** If a command, its script or its environment takes evoring off `PYTHONPATH`, a source gets a [stamp](../stamps-of-files.md) once its bytecode is used while a program runs, or once it is read in three evaluations in a row. Any read would be too much, since an editor reads the script whose budget the user then raises. Without the first condition, one `grep -r` made an unrelated module block the resume, as a model that tested the fix showed. A module of the caller's that a child reports must stay as it is until the call ends. Between calls, the function's hashes cover it.

**Test.** `tests/optimize/test_code_of_programs.py`.

**Cost.** Even a new comment in such a module ends the call. If a child neither reports nor has bytecode, a module that only some structures import may still go unwatched. So may one whose `PYTHONPATH` a Makefile sets, and an edit during a pool's first evaluation.

**A fix that failed.** In `f5ef1f08`, one read of a source was enough under such a command. That caught a module which is imported now and then.
But a script that was only looked at could no longer be edited before a resume, as `test_a_script_that_was_only_looked_at_may_be_edited` showed. Without bytecode, inotify gives the same events for an import and a look. It was undone.
