# A quoted note of two lines was refused

**Found by** a model that tested the rules for flight logs.

**How it showed.** Valid CSV was said to have an unclosed quote.

**Cause.** The note had as many commas as a row.

**Fix.** Its later lines must also look like rows of data.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** A note whose lines do look so is still refused.
