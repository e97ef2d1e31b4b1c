# Hosts that had traded addresses came up on empty folders

**Found by** a model that tested the operator's tools.

**How it showed.** After a reboot, each of five hosts had the address of another. `up` started four on new folders beside their own. Reads were refused, and the advised `recover` gave up acknowledged results.

**Cause.** A host's folder is named after its line in the list. It was looked for under another name only among the names that were no longer listed.

**Fix.** Each host first says which of the fleet's folders have its mark, and then enters one of those, whatever its name. Clones have one mark and may share a home, so a folder that another listed clone has under its present name is left to that one.

**Test.** `test_hosts_that_trade_names_keep_their_folders` and the next in `tests/fleet/test_own_folders.py`.

**Cost.** One more round trip to each host. A host on which the bug has already made a second folder goes on with the one under its present name, and the other stays untouched.
