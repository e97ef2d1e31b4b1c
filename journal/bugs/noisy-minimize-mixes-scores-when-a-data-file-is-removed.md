# A noisy `minimize` mixed two data sets if a file was removed or added

**Found by** a model that tested the clients.

**How it showed.** The loss was a mean over `data/*.txt`. One file was deleted during the call, which returned with 409 of 800 in `top` from the other data. With a file added, `best` was the old optimum.

**Cause.** To let a function delete its own files, every missing file had been excused. And a file that is newer than the call was always taken for an output.

**Fix.** Evaluators list what the function removes, so any other missing file is a change. They also compare each listing of a folder with their first (`optimize/listings.py`).
A new file is added data if an evaluation that began after it reads it beside older data with that suffix, and the function writes no such files there.

**Test.** `tests/optimize/test_files_come_and_go.py`.

**Cost.** A `stat` for each listing, and a second listing if the folder has changed. An added file goes unseen if the function also writes files with its suffix in its folder, or if every evaluator is replaced before it reads the file.
This fix [refused some right functions](noisy-function-that-moves-its-work-folder-is-refused.md).

**Tried and failed.** Rejected: raising at any change of a listed folder. A note saved beside the data, or a simulator's output, would end a long search for good.
