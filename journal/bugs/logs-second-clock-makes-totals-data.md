# A second clock made data of a row of totals

**Found by** a model that tested the rules for flight logs.

**How it showed.** A last row `Max` was read as flight.

**Cause.** Any value in another clock made the row a moment.

**Fix.** That clock must run on, and no label may stand in place of the time.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** None known.
