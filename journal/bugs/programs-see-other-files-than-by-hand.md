# Programs saw other files than they do by hand

**Found by** a model that tested how problems are run.

**How it showed.** `find` counted 15 files for 10, and a pool of processes up to 1,400 for 1,200. An input four levels up was absent, and a link within the project showed old contents.

**Cause.** Links, their unfolding and the scripts that stood in for `find` and `grep` imitated the folder.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying.

**Test.** `tests/host/test_like_a_plain_call.py`.

**Cost.** See that decision.
