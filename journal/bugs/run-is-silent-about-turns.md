# `run` did not say that evaluations had begun to take turns

**Found by** a model that compared runs with plain Python.

**How it showed.** A loop saved `status.json` in the project of a problem that starts a program. The run made 24 evaluations instead of 160, and said nothing.

**Cause.** Only the peer's own logs had the warning.

**Fix.** The launcher passes it on, once for all its peers. The turns remain, since nothing shows that the program did not use that file. `status` still does not show them.

**Test.** `test_run_says_once_that_evaluations_have_begun_to_take_turns` in `tests/ring/test_snapshots.py`.

**Cost.** None.
