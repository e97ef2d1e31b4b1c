# Declared outputs were lost behind their links

**Found by** a model that tested how problems are run.

**How it showed.** `try` deleted 1,000 earlier rows that the problem had renamed. `mv` lost 49 of 50 models. A replace under a lock lost 130 of 200 entries. Native code could not rename into an output.

**Cause.** A rename moved or replaced the link, or moved the real file into a temporary folder.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying.

**Test.** `tests/host/test_like_a_plain_call.py`.

**Cost.** See that decision.
