# An update took any class's `random` for the problem's

**Found by** a model that tested the clients and guards.

**How it showed.** An edit of a helper's `random`, which `evaluate` calls, needed no flag. The history had 273 scores of the old function and 180 of the new.

**Cause.** The comparison blanked every method of those two names.

**Fix.** `evaluate/project/edits.py` blanks only those of the problem's class and its bases, and only if no other imported code may reach them and they assign to nothing that lasts. See [the decision](../confirmed-updates.md).

**Test.** `tests/host/test_edits.py`.

**Cost.** More edits need `--same-fitness`, as in a project that uses `getattr` with a computed name.
