# A cut-off last row was read after a dropout

**Found by** a model that tested the rules for flight logs.

**How it showed.** A pitch of 12.5, cut to 1, was read with no note.

**Cause.** A dropout made the next column count as often empty, and the row's width was ignored.

**Fix.** A column counts again once it has been filled for 24 rows. A last row that is narrower than nearly all above it is cut off.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** A whole last row is left out, with a note, if such a column falls silent just there.
