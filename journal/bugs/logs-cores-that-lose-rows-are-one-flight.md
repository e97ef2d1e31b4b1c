# Cores that lost rows were read as one flight

**Found by** a model that tested the rules for flight logs.

**How it showed.** Rows with C = 0 and 1 were taken as successive moments.

**Cause.** Lost rows break regular turns, so C passed for a temperature.

**Fix.** A label that switches more often than chance is no measurement.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** A current named I that alternates so regularly is refused; rename it.
