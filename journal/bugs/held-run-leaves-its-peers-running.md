# A run that stopped for a long hold left its peers running

**Found by** a model that tested the fixes to the project's folder.

**How it showed.** `evoring run` said that the run stops, and exited with 2. Its three peers were still there 20 minutes later, and one kept starting the user's program.

**Cause.** The hold became a refusal only outside the supervisor, which took it for a crash of the launcher.

**Fix.** It becomes a refusal inside.

**Test.** `tests/ring/test_long_hold.py`.

**Cost.** None.
