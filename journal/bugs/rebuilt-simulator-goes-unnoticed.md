# A program, database or mapped file that changed under a running peer set off no check

**Found by** a model that tested the clients.

**How it showed.** `./simulator` was rebuilt. All peers went on, and old and new scores mixed.

**Cause.** A file that is only named was looked at for two evaluations and then forgotten; if a script named it, any later change made it an output. A mapped file was seen only when it was opened.

**Fix.** Such files are looked at after every evaluation. A change is an edit where evaluations do not write: in a program, in a file without write permission, and in one that the worker holds open only to read. Any other named file is watched only where an evaluation can be the test, and until two changes have passed it. Files that end in `.log`, `.out` or `.err` are taken for outputs.

**Test.** `tests/host/test_other_data.py` and `tests/host/test_outputs_beside_data.py`.

**Cost.** One `stat` for each such file after each evaluation. In a run that is not noisy, a seldom written output costs each worker two checks.

**Tried and failed.** Taking every change for an edit was rejected: a file that only failing or finished evaluations write would stop a noisy run.

The first fix did the job again after a change. A file that was quiet then had been edited, and one that went on changing for 5 s was an output. A model that tested the fix broke it both ways. A problem that kept its good results in SQLite stopped its own noisy run within seconds, and made 764 calls for 404 structures when it was not noisy. And data that got two commits 6 s apart became an output for the whole ring, so a newcomer on that data was verified, which had been refused before. The repeat and the timer are gone. The next try still stopped that run, as it watched every file that was held open, and SQLite holds its file open to write.

## What is left

In a noisy run, an edit to a writable named file passes on running peers, as it did before the fix. A newcomer is refused if the problem's own source names the file. A worker sees the same whether a person has committed to a database or an evaluation on another machine has. Its own count of bytes written says nothing of other workers, SQLite opens a file to write even if it only reads, and `inotify` names no process. `tests/known_issues/test_fitness.py` shows it.

For the same reason, a seldom written database that the source names can refuse a right machine in a noisy run, even if `init` did not see it. A model that tested the fix restarted peers in turn: the first noted the file as data, and the second was refused. Naming the file in `outputs` prevents it. The same test file shows it.

[The snapshot](../snapshot.md) has since closed these cases for the project's files and for declared inputs. Their tests are now in `tests/host/test_snapshot.py`.
