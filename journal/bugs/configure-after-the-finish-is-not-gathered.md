# A `configure` after the finish did not reach the gathered result

**Found by** a model that tested the operator's tools.

**How it showed.** By reading: under `run --keep-serving`, the gathered result kept the settings of the finish, and exports and backups of the folder take theirs from it.

**Cause.** The launcher gathered again only for a new finish, count or leader.

**Fix.** It also does so when the settings have changed.

**Test.** `tests/results/test_gathered.py`, with a stand-in for the ring.

**Cost.** One gathering for each such change. The launcher looks once a second, so a Ctrl-C right after the change leaves it to the next `run`.
