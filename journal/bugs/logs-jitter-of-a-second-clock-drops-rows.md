# The jitter of a second clock dropped rows

**Found by** a model that tested the rules for flight logs.

**How it showed.** A log with a time in each tenth row lost 55% of its rows.

**Cause.** Each jump of another clock counted wherever the chosen one was empty.

**Fix.** It counts only if the chosen clock's next time leaves room for a gap, and it is longer than that clock's usual silence.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** A shorter gap is not seen, as with one clock.
