# Working in a copy of an input changed the original

**Found by** a model that tested how problems are run.

**How it showed.** After `cp -r ../template case`, `evoring try` overwrote one of the user's two files and deleted the other.

**Cause.** The input was a link, and `cp -r` copies a link as a link.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying.

**Test.** `tests/host/test_like_a_plain_call.py`.

**Cost.** See that decision.
