# -9999 was read as pitch

**Found by** a model that tried inputs from public bug reports.

**How it showed** With 3 of 600 cells at -9999, the export claimed a test skill of 0.50. On a clean log its error was 4,400 to 5,300, against 0.31 for
persistence.

**Cause** Only magnitudes from 1e15 counted as missing.

**Fix** `pitch/logs/marks.py` takes runs of nines and the limits of integers as missing, if the column leaps to them by ten times its largest usual
step. So it does any whole number that is 20 times the column's range away from the rest. A column that holds nothing but such a mark is empty. Each
is stated as an assumption. None was found in the 17 real logs.

**Test** `tests/pitch/test_misreadings.py`: eleven marks, and five columns whose values only look like marks.

**Cost** 0 and -1 [need other rules](zero-for-no-data-is-a-value.md). A run of an earlier release on such logs is refused, with the cause.
