# A peer that lost its state gave its part of the budget back

**Found by** a model that tested the ring's controls.

**How it showed.** A peer and its three holders lost their disks. The count of `status` fell by 199, and a budget of 3,000 was exceeded by about 225.

**Cause.** The new row counted from 0, and replaced the old one at every peer.

**Fix.** A restarted peer learns from the survey what the ring had counted. If its state is lost or over 15 s older than that, its rows carry the difference as `forgotten`. It is a difference from the last count, and no sum, so a state that turns up later is not counted twice.

**Tried and failed.** The first fix took the ring's last row for recent if the state was newer. So a second restart within a second still gave the budget back, as a model that tested the fixes to the ring showed. A session that an earlier start has reported as lost now stays forgotten.

**Test.** `tests/peer/test_agreed_rules.py`.

**Cost.** Such a run ends with fewer kept results than its budget. The failures among the forgotten evaluations still leave the count of failures.
