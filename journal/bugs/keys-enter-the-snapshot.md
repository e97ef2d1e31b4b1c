# Keys entered snapshots and backups

**Found by** a model that tested the clients and guards, and one that tested the operator's tools.

**How it showed.** The operator's key reached every joined machine if `XDG_CONFIG_HOME` lay in the project. The manual's `auth.txt` put the live token into backups. PEM keys in one-line JSON or after 16 KB, and three shells' histories, were kept.

**Cause.** One regular expression looked at the starts of lines in a file's first 16 KB. Nothing looked for the keys themselves.

**Fix.** `evaluate/project/credentials.py` searches all of each copied file for the operator's key, and for the secret, token and viewing key of the run, of the run that it forks, and of run files in the project. A file that is only a key, or a log with a dashboard's link, is left out. Any other with a key is refused.

**Test.** `tests/host/test_snapshot_selection.py`.

**Cost.** Each file is read twice more when a snapshot is taken. A project with a key inside a script is now refused. Snapshots that exist already are not cleaned, since their digests pin them. `backup` leaves out one that has a key of evoring's, and is incomplete until an `update` (`tests/ring/test_updates.py`).

**Tried and failed.** By reasoning: refusing every file with a key would refuse each second run after `evoring run > run.log`. Leaving every such file out would drop code.
