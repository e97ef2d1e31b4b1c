# A large zone that was refilled early was never retired

**Found by** a model that tested the fixes to the standing order.

**How it showed.** In zones of 2, 2 and 1 peers, a zone of two died and got two new machines before the order was due. The dead were never retired, so the run could not finish.

**Cause.** Half of that zone was up, so it was not left out of the three quarters, and five of seven voters are too few.

**Fix.** A zone that has fallen but for its early replacements is left out too. A zone that is held back as a second one is still judged with its replacements, or refilling it would block its retirement.

**Test.** The last two tests of `tests/peer/test_lost_zones.py`. The checker had the same mistake, and called the right retirement a breach.

**Cost.** None.
