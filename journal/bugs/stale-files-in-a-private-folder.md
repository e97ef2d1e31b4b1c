# An evaluation scores the last one's output, an unseen edit, or too few files

**Found by** a model that tested the private folders.

| How it showed | Cause | Fix |
|---|---|---|
| A program failed to write `out.txt`, and the last structure's file was scored | Files stayed after an evaluation that succeeded | They are cleared after each call |
| A program read an edited file among 40 declared ones, and the score counted | Files that Python had not seen used were looked at for only 1% of the time | inotify triggers the look |
| `find data -name '*.csv'` found none of 1,001 files | A large declared folder was a link until Python listed the folder above it | It is also unfolded before a program starts |
| `find data -type f` and `grep -r` found no declared file | They skip links | Scripts in `PATH` have them follow those |
| A program read a file that another machine had edited, and the score counted | inotify reports only this machine's edits | The evaluator looks at each file that inotify shows was read |
| A shell's `>>` log kept only its last lines | It was cleared like any report | Its pieces are joined |
| With `TMPDIR=/dev/shm`, so did a Python log | The audit hook passed over `/dev/shm/evoring*`, and so over the private folders | It sees them |
| An edit reached a run through an editable install | Only `sys.path` and `PYTHONPATH` were redirected. An install's own finder was not, nor a `.pth` file in a Python that the problem starts | A finder corrects what the others find, and `PYTHONPATH` gains the copies |
| An export's `rescored` was that of a function which an earlier candidate had changed | The inspector scored all candidates in one process, whatever they left | It begins anew after a candidate that changes a file, a variable or an object of the space |

[The options, the costs and what is left](../clean-folders.md).

**Tests** `tests/host/test_working_folder.py`, `test_snapshot.py` and `tests/ring/test_snapshots.py`
