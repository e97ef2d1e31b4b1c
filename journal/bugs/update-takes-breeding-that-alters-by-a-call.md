# `update` took a `breed` that changed the problem through a call

**Found by** a model that looked for more of a kind that a tester of the real folder had found.

**How it showed.** `np.copyto(self.table, 2)` in `breed` needed no `--same-fitness`.

**Cause.** Only the text of the edit was judged.

**Fix.** The update is [rehearsed](../rehearsed-updates.md).

**Test.** `tests/host/test_what_an_update_takes.py`.

**Cost.** A second or two, and the flag for problems whose state cannot be compared.
