# `run --keep-serving` exited if nothing was feasible

**Found by** a model that tested the dashboard in a browser.

**How it showed.** It exited, and `status` advised the same command.

**Cause.** The error that says so came before the serving.

**Fix.** With that option it is a warning.

**Test.** `tests/ring/test_passing_refusals.py`.

**Cost.** None.
