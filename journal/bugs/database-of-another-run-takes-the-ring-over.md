# One database of another run took a healthy ring over

**Found by** a model that tested the operator's tools.

**How it showed.** One peer of five was restored from an earlier run's `peer.db`. The ring took that run's best and its finish. On later code that script passed, but the peer still opened the file and used it.

**Cause.** Only a label beside the database said whose it was.

**Fix.** Every transaction ends by making sure that the database names its run and each id that its peer has had (`host/owner.py`). A database that names another run, or none of its folder's ids, is refused when it is opened, with the remedy. Commands that read stopped disks refuse another run's too.

A database of format 1 or 2 names nobody. But its island states name their last 16 sessions, by random numbers that the event log beside it has too (`host/unsigned.py`). If the log goes back to the peer's first start in a started ring, and shares no session with the database, that is refused, unless its state can have forgotten that start: it began later, and has dropped sessions or was once lost. With two runs of three peers made by each release, all four exchanges were refused and the own databases opened.

**Test.** `test_a_database_from_the_wrong_backup_is_refused` in `tests/host/test_trusted_database.py`, and `tests/stored/test_foreign_databases.py`.

**Cost.** One cached row is read in each transaction.

**Still open.** Without such a log, an old database is trusted, and signed when it is upgraded. A right one can be in the same place: a backup that is put into a new folder.

**Tried and failed.** None of these tells two runs apart, as the stored data showed. The digest of the founding config was the same in two runs of three peers. Checksums have no key. Addresses change at each start. The run file's format is rewritten by later releases. A log that says `new` is not enough by itself: so does a peer on a wiped disk that waits for its backup. Which peer of the right run a founder's old database is from cannot be told either, since it stores its own state just as it stores copies.
