# A cleaner of temporary files hung the run

**Found by** a model that tested other machines' settings.

**How it showed.** Every evaluation failed once a copy in `TMPDIR` had gone.

**Cause.** The private folders were restored only from a template there.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying.

**Test.** `tests/host/test_working_folder.py`.

**Cost.** See that decision.
