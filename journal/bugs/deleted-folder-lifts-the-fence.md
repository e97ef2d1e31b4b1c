# Deleting an old folder let a process that had been taken over go on

**Found by** a model that tested the fence.

**How it showed.** After two takeovers the middle folder was deleted, as advised. The first nodes woke and acknowledged three entries, which the next launch did not find.

**Cause.** The fence looked only for the very next folder.

**Fix.** It asks for the peer's present folder, as a launcher does.

**Test.** `tests/launch/test_takeover.py`.

**Cost.** A launched peer lists the ring's folder at each commit.
