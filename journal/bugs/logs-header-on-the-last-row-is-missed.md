# A header on the line of the last row was missed

**Found by** a model that tested the rules for flight logs.

**How it showed.** In files joined without a last newline, Elevator was read as Pitch.

**Cause.** A byte order mark began a line only after a digit, and without one nothing looked for a header there.

**Fix.** A mark between values and a header begins a line. Without a mark, another header at the end of a row is refused.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** Without a mark, the header is seen only if two of its names after the first are known.
