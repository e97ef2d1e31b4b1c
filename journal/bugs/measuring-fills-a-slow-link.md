# Measuring a slow link filled it

**Found by** a model that tested the fixes to the peer.

**How it showed.** A peer with 240 MB archived restarted behind an uplink of 1 Mbit/s. It made 21 evaluations in place of 90, and 7 of 54 reads of `top` had no exact rank.

**Cause.** [The measurement before an acknowledgement](more-is-acknowledged-than-a-link-can-repair.md) sent a second's worth at the needed speed at once, and again 3 s after each failure.

**Fix.** It doubles its padding from 16 KB, and stops at the first step that is late. The rest between failures triples up to 24 s.

**Test.** `test_measuring_takes_little_of_a_link_that_stays_too_slow` in `tests/peer/test_repairable_acknowledgements.py`.

**Cost.** A sound link is sent up to twice the padding. A mended link may be noticed only after 24 s.
