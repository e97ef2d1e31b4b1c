# A fork of a log with several flights was refused

**Found by** a model that tested the rules for flight logs.

**How it showed.** After a change of columns or channels, no flight was left for validation.

**Cause.** Each changed flight matched all flights of its file by their shared name, and became a training flight.

**Fix.** The name counts only for a flight that neither its digest nor its landmarks trace.

**Test.** `tests/pitch/test_splits.py`.

**Cost.** None known.
