# A `cd` in `.bashrc` hid a host's run from `down`

**Found by** a model that tested the operator's tools.

**How it showed.** `down` said "All have stopped" and exited with 0, while that host's peer ran on.

**Cause.** `.evoring` counted from wherever the login had left the shell, and a host without the folder was passed over in silence.

**Fix.** A relative `--remote-dir` counts from the home, unless the fleet's folder is only where the login ends, as an earlier release may have left it. A host without the folder is named.

**Test.** `test_the_folder_is_found_wherever_the_login_ends` in `tests/fleet/test_own_folders.py`.

**Cost.** None.
