# A program that linked an input into the project held the run

**Found by** `tests/host/test_users_files.py`, once evaluations ran in the real folder.

**How it showed.** `ln -f ../data/2 case`, where `case` is in the snapshot, was refused as an edit.

**Cause.** A file is the problem's own if a repeat writes it again. The repeat finds the link in place, and so makes no event.

**Fix.** A file counts as written if it has been written during a call, its ctime has moved during this one, and it is a hard link to a declared input. The ctime alone would not do: it also moves when a program links to a file that the user has edited.

**Test.** `tests/host/test_who_used_a_file.py`, the one that links twice running.

**Cost.** Such a call walks the declared inputs.
