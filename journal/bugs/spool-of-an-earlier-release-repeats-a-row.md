# The spool of an earlier release gave a row twice, or dated it 1970

**Found by** a model that ran the tests of stored formats.

**How it showed.** The stored ring of 0.3.0 resumed with one row twice. The second had the time 0 and no metrics.

**Cause.** Rows are made from the spool unless the history has them, and that search skipped segments of JSON lines. An earlier release's spool has the time and the metrics only inside the record.

**Fix.** Those segments are searched too, and the record supplies what the entry lacks.

**Test.** `tests/stored/test_rings.py`, and `tests/host/test_history_from_the_spool.py` for the time and the metrics.

**Cost.** None.
