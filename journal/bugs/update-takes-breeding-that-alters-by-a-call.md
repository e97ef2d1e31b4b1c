# `update` took a `breed` that changed the problem through a call

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** `np.copyto(self.table, 2)` in `breed` needed no `--same-fitness`. Nor, later, did a helper that changed the problem only on rare occasions.

**Cause.** The command looked for signs of harm, first in the text and then in a rehearsal.

**Fix.** It [asks for a proof](../rehearsed-updates.md) that there is none.

**Test.** `tests/host/test_what_an_update_takes.py` and `tests/host/test_edits.py`.

**Cost.** An edited method that calls a library such as numpy needs the flag.
