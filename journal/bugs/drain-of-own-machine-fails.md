# A machine that drained itself by its `--dir` was told that it had failed

**Found by** a model that tested the operator's tools.

**How it showed.** `drain --dir DIR --until-left` exited 1 after the peer had left, and so did every repeat.

**Cause.** It asked only the peers that it was pointed at, which were those that left.

**Fix.** It also asks the other members, and first waits up to 15 s to learn their addresses: without that wait, the test failed twice in 32 runs. If all peers of DIR have left, a repeat by id is answered from the launcher's record of that.

**Test.** `test_a_machine_drains_itself_by_its_own_folder` in `tests/ring/test_tools_after_changes.py`.

**Cost.** None.

**Tried and failed.** A model that tested the fix found two faults in it. It asked only four other members, so five of six machines that drained themselves at once still failed.
It also answered a repeat with `--host` from the folder, and so said "Left" of a host that had members in another folder. Both are taken out.

A repeat of `drain --host` or `retire --host` was still refused. The ring forgets the hosts of former members, so the repeat looks like a misspelt name. Exit 0 for that would let a script switch off a machine that holds copies. So the user's cache now keeps which ids a name meant, and a repeat names those, provided that the ring has no member on that host. `tests/cli/test_hosts.py` shows it.

A repeat from another machine or user was still refused. The config now keeps the hosts of the last 512 former members, until another peer joins there, and `/v1/ring` gives them. `tests/ring/test_repeat_by_host.py` shows it. That costs an id and a name in the config for each.
The config has no addresses. So if a host was launched under a name and drained by its address, only the cache knows it, and another user's repeat is refused and changes nothing.
