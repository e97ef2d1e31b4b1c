# The checker raised false alarms about replaced zones and full disks

**Found by** a campaign of random simulations. [Open failures](../open-failures.md#seeds-from-860000000) has the commits.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 860001207, 860002131 | The standing order retired a second zone | Newcomers had joined while the first was cut off, so its retirement left the ring at its former size, of 7 and 15. The ring [counts those](early-replacement-inflates-a-zone.md). The checker took the former size to include both the absent and their replacements | Growth counts from when the zone was last in reach, and for one zone only |
| 860001282, 860001682 | A calm ring's lists were inexact or incomplete | One of three disks was full, so a leader was ranked with two copies, and never acknowledged. Both disks were then lost. P8 lowers `exact_to` for that, but the checker knew only of leaders that had got all their copies | A listed result that never had all copies counts as lost, if every peer with room stopped while the rest were full, and has lost its disk |
| 861000308 | The ring began evaluation 15 of 14 | A result waited 11 s for a full disk to take its large weights, and was not yet counted. Its peer lost power, and the only peer left spent that share, as P7 requires. The result came back at the restart | That wait is left out of a crashed process's last 10 s, as a stalled disk's is |

All five pass on their commits with the same histories.

**Tests.** `tests/proving/check/test_full_demands.py` has one for each, beside the nearest cases that are still breaches.

**Cost.** None. No peer changed.
