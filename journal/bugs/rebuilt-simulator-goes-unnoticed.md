# A program, database or mapped file that changed under a running peer set off no check

**Found by** a model that tested the clients.

**How it showed.** `./simulator` was rebuilt. All peers went on, and old and new scores mixed.

**Cause.** A file that is only named was looked at for two evaluations and then forgotten; if a script named it, any later change made it an output. A mapped file was seen only when it was opened.

**Fix.** Such files are looked at after every evaluation, as are those that the worker holds open. After a change the job is done again. If the file is quiet then, it was edited, and the worker is checked. If it goes on changing for 5 s, it is an output. Files that end in `.log`, `.out` or `.err` are not watched.

**Test.** `tests/host/test_other_data.py`.

**Cost.** One `stat` for each such file after each evaluation, and one more evaluation at a change. In a noisy run, a named file that is written only at a record, and not in a worker's first evaluations, stops the peer until it is in `outputs`. A copy that takes over 5 s and two evaluations passes for an output.

**Tried and failed.** Taking every change for an edit was rejected: a file that only failing or finished evaluations write would stop a noisy run.
