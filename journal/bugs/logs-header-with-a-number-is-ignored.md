# A later header with a number for a name was ignored

**Found by** a model that tested the rules for flight logs.

**How it showed.** Elevator was read as Pitch under `Time,Elevator,Pitch,206`.

**Cause.** One number made a row of data of it.

**Fix.** `is_data` weighs the known names and their places.

**Test.** `tests/pitch/test_mixed_signs.py`.

**Cost.** None known.
