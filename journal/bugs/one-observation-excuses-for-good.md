# One observation excused or blamed a project's file for good

**Found by** a model that tested [the revised watch](../who-used-a-file.md) on the project's folder.

**How it showed.** Each was a `run` of three peers.

| Trigger | Effect | Fix |
|---|---|---|
| A server that pyzmq asks reads an edited file | 23 of 100 scores wrong | The means to connect are enough: a loaded library that names `socket`, a pipe, or an answer in a file |
| Only some evaluations start the program that reads what all append to | 29 of 150 wrong | A read of a log costs turns |
| The user adds and reads a file that the problem looks for | 24 of 30 wrong | Once a score has counted, the file must be written a second time to be the problem's |
| Data is removed during the first evaluation | 15 of 15 wrong | That lesson is deleted. Only a call's own `rm` excuses a file, and only for that call |
| The user reads a file during the first evaluations, and then removes it | Exit 2 | A read that fanotify rules out teaches nothing |
| An unused subfolder is removed, and its parent is listed | Held | Such a listing counts only during a turn, and a new evaluator lists the folders under the lock |
| Two folders link to each other | Refused | A way that the snapshot cut short is no difference |
| A log is removed beside `glob("data/*.csv")` | Exit 2 | The pattern decides |

**Cause.** The watch took what one call had shown for a rule, or took the lack of an event for proof.

**Fix.** See the table. Counting every process's read again would be simpler for the first, but any program that keeps reading an edited file would then end a run.
Deleting the excuse for a sought file altogether would hold a problem whose constructor looks for a file that its first evaluation builds.

**Test.** `tests/host/test_one_observation.py`.

**Cost.** A problem that loads a library with network code is treated like one that connects, so the user's reads can cost it repeats. Tailing a log of a problem with programs costs a repeat and some turns.
Two sound problems are now held, with the file named: one whose program clears the snapshot's leftovers from beside its data by other means than a visible `rm`, and one whose program builds a file that earlier evaluations did without.
