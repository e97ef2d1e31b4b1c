# A noisy `minimize` mixed scores after an edit of a database, or of a native library's data

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A function read a number through C's `open`, as pyarrow and h5py do. The search resumed after an edit, and listed the scores of both numbers. It also went on after another process had changed its SQLite database.

**Cause.** Python's audit hook sees no native read. Of a database it sees only the connection, so any change was taken for the function's own.

**Fix.** fanotify tells each fork of a noisy call which files it has itself read and written. A file that it has only read is held to its [stamp](../stamps-of-files.md). Another fork may have made a change and not yet logged it, so a fork that finds one first waits for the evaluations that are running. An authorizer on each connection would tell of writes sooner, but only for SQLite, and `from sqlite3 import connect` escapes it.

**Test.** `tests/optimize/test_native_files.py` and `tests/optimize/test_edits_during_a_call.py`.

**Cost.** A database that another process writes during the call now ends it, even if the tables are others, so it belongs in `outputs`. If the ring stops between an evaluation's first write to such a file and the next read of it, the resume can raise a doubt. Each fork takes one of the user's fanotify groups, of which there are usually 128.

**What is left.** It takes Linux 5.13, and some containers and file systems refuse it. It covers 200 folders below the working one, those to which the function's values lead, and 2,000 files. A function without noise still relies on its repeats. An edit of a file that the function writes too is taken for its own. So is any edit during the call once an evaluation was killed, has lost events, or had a child while such a file changed. The first version refused those, and a model that tested it had sound searches ended for writes to their own caches.
