# One burst of other traffic passed for a slow link

**Found by** `test_33_machines_do_not_each_count_on_all_of_the_uplink_that_they_share` in `tests/peer/test_unmeasured_links.py`, once other changes had moved the timing of its ring.

**How it showed.** A peer refused to count on 1.6 MB/s of a link that it had just measured at 3.8 MB/s.

**Cause.** A measurement stops at its first late step. Its first 16 KB had waited 0.6 s behind other peers' traffic on the shared uplink.

**Fix.** On a link that has lately been quick enough, one small step gets a second try. The last step still decides the speed.

**Test.** That one.

**Cost.** A link that really has slowed carries up to 64 KB more of padding.
