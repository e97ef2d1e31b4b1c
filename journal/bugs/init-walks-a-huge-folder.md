# `init` walked a huge folder with no deadline

**Found by** a model that tested the operator's tools, by reading the code.

**How it showed.** A folder that was named like any word of the problem's source was searched for modules to its end.

**Cause.** The deadline was checked only when a file was found.

**Fix.** It is checked at every folder too.

**Test.** `tests/results/test_large_folders.py`.

**Cost.** If the search is given up after its 5 s, a fork scores everything again, as it does for too many files.
