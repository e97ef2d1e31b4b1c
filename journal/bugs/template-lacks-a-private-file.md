# A `Command` ran without a template's private file

**Found by** a model that tested the clients, and by one that used the manual alone.

**How it showed.** A file of settings had mode 0600, or was named `settings.env`. The solver took its defaults, and 40 of 40 scores were of another problem. `run` had said that evaluations could still read the file.

**Cause.** The template is read from an isolated copy of the snapshot. No watch sees what a program misses in `TMPDIR`.

**Fix.** The snapshot records what it has left out unasked, broken links included, and a template that lacks one of those is refused with two remedies. The warning no longer promises that isolated evaluations read the file.

**Test.** `test_a_template_that_a_snapshot_has_only_in_part_is_refused` in `tests/host/test_outgoing.py`.

**Cost.** A new field, `Snapshot.withheld`. A run that began earlier lacks it, and goes on with the function that it has had.
