# A near copy of a flight was in training and test at once

**Found by** a model that tried inputs from public bug reports.

**How it showed** A second copy of a log, a row shorter or with one more column, went into another split with no note. On real SR22 logs a copy that
was 20 lines shorter took the average's test skill from 0.105 to 0.241.

**Cause** Copies were found by one digest of the whole table, and dealing by length parts two logs that are nearly as long.

**Fix** `pitch/logs/overlaps.py` hashes where the target makes its largest steps, ten at a time. Flights that share a hash are compared over those
rows: the target and half of the other moving columns must agree but for rounding. The shorter flight is left out and named. Of 12 real PA-28 flights,
it found the copy of each when that was rounded to one decimal, cut to 300 rows or cut to 100, and 10 of 12 that were both rounded and cut to 300
rows. It took none of the 17 real logs for a copy.

**Test** `tests/pitch/test_misreadings.py`: nine kinds of copy, one within a download, and twelve flights of the same two sine waves, which must all
stay.

**Cost** About 5 bytes of memory for each row while logs are parsed. `data check` of the PA-28 logs took 2.2 s against 1.9 (one run each). Copies in
other units or at another rate are [found apart](converted-copy-lands-in-test.md). A run of an earlier release on such logs is refused,
with the cause.

**Tried and failed** By reasoning: hashes of the values themselves miss a rounded copy, and hashes of the steps without the comparison would join
flights that only resemble each other.
