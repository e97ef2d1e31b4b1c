# Tidying left, or took, the wrong files

**Found by** a model that tested how problems are run.

**How it showed.** Old bytecode gave 60 of 90 structures another's score. A database of 70 MB was not restored. A solver's pipe was cleared, and 20 of 40 evaluations timed out.

**Cause.** Tidying had exceptions, and could not know what a problem remembers.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying. No bytecode is kept. The last two problems fail on their own leftovers, as in a second plain run, so they are now refused before the run begins.

**Test.** `tests/host/test_working_folder.py`.

**Cost.** See that decision.
