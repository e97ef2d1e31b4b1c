# One database of another run took a healthy ring over

**Found by** a model that tested the operator's tools.

**How it showed.** One peer of five was restored from an earlier run's `peer.db`. The ring took that run's best and its finish. On later code that script passed, but the peer still opened the file and used it.

**Cause.** Only a label beside the database said whose it was.

**Fix.** Every transaction ends by making sure that the database names its run and each id that its peer has had (`host/owner.py`). A database that names another run, or none of its folder's ids, is refused when it is opened, with the remedy. Commands that read stopped disks refuse another run's too. A database of an earlier format is signed when it is upgraded.

**Test.** `test_a_database_from_the_wrong_backup_is_refused` in `tests/host/test_trusted_database.py`.

**Cost.** One cached row is read in each transaction.

## Databases that name no run

**Fix.** A run file now says with which format its run began (`format_at_init`), and keeps that when it is written again. A database of an earlier format cannot be that run's. Peers, forks and the commands that read stopped disks refuse it.

**Test.** `tests/stored/test_foreign_databases.py`.

**In runs that those releases began,** only their label, `evoring-v1.peer-I.run-ID`, vouches for such a database. The migrator stamps the database with that run, and deletes the label.
A bare database that is put there later is refused, and the message names the file by which an operator can vouch for it. A backup of the whole folder brings its own label, and opens. `tests/stored/test_migration.py` has both.

**Still open.** Until its migration, a folder with that label trusts any database of format 1 or 2. No fix is possible that also opens all of that run's own. Those releases stored nothing that depends on the run's id or keys. So take a backup of the run, empty its disks and start it again: the backup could, byte for byte, be that of another run of the same search. The other peers know no more, since they share no session with either.

**Tried and failed.** Its island states name their last 16 sessions, by random numbers that the event log beside it has too. So one was refused if it shared none with a log that went back to the peer's first start. That caught all four exchanges between runs of the two releases. But a model that tested the fix had a release's own database refused, with advice to move it away, in two ways: a backup was put back after the emptied ring had been started again, and a peer was started 17 times with `--events` elsewhere. The first leaves the very files that another run's database would, so the log is no proof, and the check was taken out. `tests/stored/test_restored_databases.py` shows that such a backup opens.

Nor does any of these tell two runs apart, as the stored data showed. The digest of the founding config was the same in two runs of three peers. Checksums have no key. Addresses change at each start. The run file's format is rewritten by later releases. A log that says `new` is not enough by itself: so does a peer on a wiped disk that waits for its backup. Which peer of the right run a founder's old database is from cannot be told either, since it stores its own state just as it stores copies.
