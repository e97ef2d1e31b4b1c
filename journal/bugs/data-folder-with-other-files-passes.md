# A data folder with one more file, or one fewer, passed the check

**Found by** a model that tested the clients.

**How it showed.** A problem read `data/*.csv`. A flight was added, a newcomer of a noisy run was verified, and its 7.0 was the best for good where no honest loss is under 9.9.

**Cause.** Only files that the run knew were compared, a missing one outside the project was skipped, and a first read was no change.

**Fix.** When the problem reads an input from a folder that it has listed, the names of the files with that suffix become an input too, called `data/*.csv`. It is fingerprinted, hashed and noted like any file. It is an output if the problem writes such a file.

**Test.** `tests/host/test_other_data.py`.

**Cost.** An evaluation that lists a folder lists it twice. In a noisy run, a folder that the problem lists and another program adds to needs an entry in `outputs`.

**Tried and failed.** At first the listing of the pitch problem's cache counted too, and a fork then scored everything again. A listing is now in the hash only while one of its files is. Whole listings were rejected, as a note or an editor's backup would refuse a machine. The project's own folder is left out for the same reason: `history` and exports are often written there.
