# Backups and forks missed results that were set aside, and broke ties their own way

**Found by** a model that reviewed the readers of stopped folders.

**How it showed.** A result that had given up its row while its weights could not be read was in no backup, export or fork, even once the weights were back. Of two tied results of one structure, a fork took the one that the ring had not.

**Cause.** An inventory listed only the rows of the archive and the islands. Forks and `minimize` had their own orders.

**Fix.** Inventories and lookups in stopped folders include those results. If the weights are gone, a backup is incomplete, and `export` and a fork take the worse result and say what they lack. Ties follow `elites.order_of`.

**Test.** `tests/results/test_set_aside.py`, and `tests/results/test_fork_twins.py` for a fork's ties and doubts.

**Cost.** None.
