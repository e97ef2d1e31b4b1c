# A backup had rows twice after a kill

**Found by** a model that tested the operator's tools.

**How it showed.** A run was updated, killed, backed up, resumed, and backed up into the same folder. The backup then had 2,551 rows for 2,502 evaluations.

**Cause.** A backup and a resume each make a segment of the rows that only the spool has, and copies count once by their name. That name came after all of the peer's segments, and a resume may already have begun one for its checks.

**Fix.** The name comes after the segments of the killed session only. Dropping repeated rows in the reader was rejected without being built: a row from the spool takes a place that is free on its own disk, so a place alone does not prove two rows the same.

If the clock was set back before the resume, its first segment could still take that name. So the time in a name is now odd for rows from the spool, and even for all other segments.

**Test.** `tests/host/test_history_from_the_spool.py`.

**Cost.** Up to four segments are read once more after a kill. A backup that has such rows already keeps them.
