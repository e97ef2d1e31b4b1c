# A replacement machine silenced the alerts

**Found by** a model that tested the clients and connectors.

**How it showed.** After a power cut, four of five peers returned and one new machine waited to join. Every read of the best was refused, and no alert was raised. None was raised either when empty machines had replaced all members.

**Cause.** Four rules take the least value that any peer reports, and a peer outside the ring reports zeros. Such a peer also answers, so the ring did not count as down.

**Fix.** Those rules leave out peers that are no members or are cut off. A new alert tells of a run whose peers all know of no ring.

**Test.** The last two cases of `tests/web/alerts_test.yml`.

**Cost.** Operators must copy `deploy/alerts.yml` again.
