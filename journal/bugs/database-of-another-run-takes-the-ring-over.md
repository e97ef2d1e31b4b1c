# One database of another run took a healthy ring over

**Found by** a model that tested the operator's tools.

**How it showed.** One peer of five was restored from an earlier run's `peer.db`. The ring took that run's best and its finish. On later code that script passed, but the peer still opened the file and used it.

**Cause.** Only a label beside the database said whose it was.

**Fix.** Every transaction ends by making sure that the database names its run and each id that its peer has had (`host/owner.py`). A database that names another run, or none of its folder's ids, is refused when it is opened, with the remedy. Commands that read stopped disks refuse another run's too. A database of an earlier format names nobody, so it is trusted as before, and signed when it is upgraded.

**Test.** `test_a_database_from_the_wrong_backup_is_refused` in `tests/host/test_trusted_database.py`.

**Cost.** One cached row is read in each transaction.
