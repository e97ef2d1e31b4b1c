# The row of a prediction was not the log's row

**Found by** a model that tried inputs from public bug reports.

**How it showed** After one row of empty cells, 399 of 599 numbers were one too low, and the rows around the hole were joined. `--where` renumbered
the rows too.

**Cause** Rows were numbered after they had been filtered.

**Fix** They are numbered as they are parsed, and messages use the same numbers. Blank lines do not count, as in pandas. Where there is no clock, a
row of empty cells is a gap.

**Test** `tests/pitch/test_misreadings.py`: the two tests that rows keep their numbers.

**Cost** None, but that a run of an earlier release on logs with such gaps is refused, with the cause.
