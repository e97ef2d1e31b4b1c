# A fork imported the abandoned folder of a replaced peer, and never the live one

**Found by** a model that tested the operator's tools.

**How it showed.** A machine died, and its id went to another with `launch --ids`, as `status` advises. The shared folder then had `peer-m1` and `peer-3`, with one id. A fork read only the first, and logged `imported`.
After three such replacements, a fifth to a quarter of 101 acknowledged entries gave 404. `best --dir` refused the finished ring.

**Cause.** Three places made a table of folders by id, in which the last name won.

**Fix.** An id stands for all its folders, and the importer reads them as one. Reads of a finished ring take the folder with the latest config.

Without a shared folder, the two lie on different machines, and the ring knows only ids. So a folder that was launched by id is now read on its own machine, whatever the ring has read.

**Test.** `tests/ring/test_forks_after_a_replacement.py`.

**Cost.** A peer that joins a fork late may read such a folder a second time.

**Tried and failed.** Choosing the later folder by its time was dropped, since a copy changes times, and the abandoned one may hold results that it never sent. A mark for each folder in the run state would also cover file servers that only some
machines share. It was not built: it adds about 5 KB to every quorum round of a fork of 600 peers, and an old run that goes on would change every mark.
