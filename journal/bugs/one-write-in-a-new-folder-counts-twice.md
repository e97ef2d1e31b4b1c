# One write in a new folder counted as two

**Found by** repeats of `test_what_unrelated_processes_write_in_the_project_costs_no_evaluation`.

**How it showed.** In 3 of 30 repeats, an evaluation was made again.

**Cause.** A new folder is watched and then listed. A file could be in the listing and have events too, which passed for a second version.

**Fix.** Writes to a listed file count only once it has been opened again. If its creation follows, the events alone count.

Versions are [no longer counted](../who-used-a-file.md), so that fix and its unit tests have gone.

**Test.** The one that found it, which then passed 50 of 50 times.

**Cost.** None.
