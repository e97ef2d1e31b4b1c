# A second death in a zone put off the first one's retirement

**Found by** a model that tested the ring's controls.

**How it showed.** Under an order of 40 s, with 9 of 11 peers up, a dead peer was retired after 72 s.

**Cause.** A zone was held once most of it was absent, but given up only once most of it was overdue.

**Fix.** A fallen zone is held only while another is given up. Otherwise the plain three quarters decide, as they would if the second peer were up, so no new state can be reached.

**Test.** `tests/peer/test_lost_zones.py`, whose walk over all states is unchanged.

**Cost.** A small zone whose peers die some seconds apart may go in two epochs.
