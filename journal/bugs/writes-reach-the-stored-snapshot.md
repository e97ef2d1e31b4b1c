# Root's writes reached the stored snapshot

**Found by** a model that tested how problems are run.

**How it showed.** A log or a model of 9 MB in the project stopped the run with no result.

**Cause.** Large files were links to the snapshot, protected only by their mode.

**Fix.** Evaluations run in [the real folder](../real-folder.md), with no links and no tidying.

**Test.** `tests/host/test_snapshot.py`.

**Cost.** See that decision.
