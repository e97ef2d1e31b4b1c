# A data folder with one more file, or one fewer, passed the check

**Found by** a model that tested the clients.

**How it showed.** A problem read `data/*.csv`. A flight was added, a newcomer of a noisy run was verified, and its 7.0 was the best for good where no honest loss is under 9.9.

**Cause.** Only files that the run knew were compared, a missing one outside the project was skipped, and a first read was no change.

**Fix.** When the problem reads all the files with one suffix in a folder that it has listed, their names become an input too, called `data/*.csv`. It is fingerprinted, hashed and noted like any file. It is an output if the problem writes such a file, or passes over a new one.

**Test.** `tests/host/test_other_data.py` and `tests/host/test_outputs_beside_data.py`.

**Cost.** An evaluation that lists a folder lists it twice. A file that is added to a folder of which the problem reads only some is not seen. An evaluation that calls `trial()` before it reads can lose its checkpoints once, to the first report that is left beside its inputs.

**Tried and failed.** At first the listing of the pitch problem's cache counted too, and a fork then scored everything again. A listing is now in the hash only while one of its files is. Whole listings were rejected, as a note or an editor's backup would refuse a machine. The project's own folder is left out for the same reason: `history` and exports are often written there.

At first one file read was enough to make the listing an input. A model that tested the fix globbed `cases/case_*.txt` and had a simulator leave `cases/report_N.txt`. Checks then doubled the calls or worse, for ever, and 12 of 18 resumes after SIGTERM began at epoch 0. Taking every partly read listing for an output was rejected: one evaluation that stops halfway would end the comparison for the whole ring.

The next try counted only the files that were read since the last listing. A model that tested the fix read a folder through `functools.cache`, and in two globs. An added file then passed, with a best of 7.0 where 10 is the least. Every file that the worker has read now counts (`tests/host/test_data_read_in_steps.py`).

A new file in a folder that is read in part stays unseen, and no rule could see only the right ones. The problem picks names by code of its own, so a new case and a new note look alike until one is opened. An evaluation that opens it is the first reader of a file, which is also what a structure does that picks a file nobody had needed. The three tries above each erred one way or the other.
