# A spreadsheet's serial date parted a flight

**Found by** a model that tested the rules for flight logs.

**How it showed.** One flight became 14, in all three splits.

**Cause.** The fraction of 45299.40001 was taken for a part of the date.

**Fix.** Only whole days are compared, and as numbers.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** None known.
