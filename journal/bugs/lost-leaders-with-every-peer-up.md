# `status` reported lost leaders with every peer up

**Found by** a model that tested the limits.

**How it showed.** Three neighbours of seven were cut off for 6 s. For a second after the heal, `status` had no peer down, and said that no peer in reach had some leaders' weights.

**Cause.** It showed the last poll's outcome beside the present members.

**Fix.** An outcome that lacks the answers of more peers than are now down or passed over is out of date, and is not shown. `top` stays inexact until the next poll, as before.

**Test.** `test_no_leaders_are_called_lost_once_their_holders_are_back` in `tests/peer/test_late_counts.py`.
