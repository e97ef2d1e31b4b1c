# A run whose space had run out bred nothing after `continue`

**Found by** a model that tested the ring's controls.

**How it showed.** A space of 60 structures ran out, and `update` widened it. Each `continue` ended at once, with no new evaluation.

**Cause.** The count of repeats in a row, and the time since all peers were stuck, outlasted the finish.

**Fix.** A peer forgets its repeats at each continuation.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** A continued run whose space is still exhausted needs about 5 s to find that out.
