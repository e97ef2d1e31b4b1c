# One torn row refused a log whose headers differ

**Found by** a model that tested the rules for flight logs.

**How it showed.** The refusal blamed the second header.

**Cause.** Sections allowed no row of another width.

**Fix.** Up to 1% are left out with a note, as under one header.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** None known.
