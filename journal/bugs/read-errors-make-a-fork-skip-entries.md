# Short read errors made a fork skip entries

**Found by** a model that tested the durability of files.

**How it showed.** The old weights could not be opened for 3 s. Every peer logged `imported`, and the fork lacked 20 of 20 entries. Three failed opens cost 214 of 218 rows.

**Cause.** Readers of bundles, spools and the history took an error for absence, and each part trusted the others to have a copy.

**Fix.** If no copy is right and one could not be read, the answer is unsure, and the import tries that part again.

**Test.** `tests/results/test_whole_copies.py` and `tests/ring/test_chains.py`.

**Cost.** An import waits at a file that stays unreadable until that is moved away, or its folder is given up.
