# The checker raised false alarms over bundles, zones and elites

**Found by** the [campaigns before 0.4.0](../open-failures.md#before-040). Each seed passes with the corrected checker. Tests are in `tests/proving/check` unless a path is given.

| Seeds | How it showed | Cause | Fix | Test that the real breach is caught |
|---|---|---|---|---|
| 330000056 with `--elastic --zones`; 440000283 | A calm ring refused its elites | Most disks were lost, and P4 demands that refusal until `recover` | A 503 is excused while the ring waits for `recover` | `test_waits_for_an_operator.py` |
| 440000643; 440000626 and 440000752 with `--elastic`; 440000453 with `--elastic --zones` | Unnamed bundles were left 20 s after the audit | In three, a saved state was just moving to its holder, which names the bundles once all have come. In the first, two files that nothing held were deleted by the next look | A file must be unnamed at two looks, 20 s apart | `tests/peer/test_bundles.py` |
| 440000690 with `--zones`; 440000609 with `--elastic --zones` | Too few ranks were exact | Filling the islands made up to 128 bundles of 20 MB on a peer at once. Leaders waited up to 26 s for the link, and the ring rightly said so. The checker allowed 15 s | It allows for the backlog on the finder's link | `test_leaders.py` |
| 440000902 with `--elastic` | Peers with 14 s of notice did not leave | 23 of 24 peers had to send about 4 GB to one heir, which takes 41 s | No departure is due if the heirs' links cannot carry the bundles in time | `test_departures.py` |
| 440302031 with `--elastic --zones --peers 4-9` | Newcomers had no vote at the audit | After `recover`, one member had to give six newcomers up to 100 leaders of 20 MB, with their copies. The audit came 19 s later | The audit waits while a newcomer fetches bundles, for at most the time that one link needs for all copies of the leaders | `test_newcomers_with_bundles.py` |
| 440100106 with `--elastic --zones` | The standing order gave up a second zone | All whom it had retired in the first were agreed to be leaving, so that zone was not lost | Retiring only leavers gives up no zone | `test_planted_zones.py` |
| 440100118 with `--elastic --zones` | No rank was exact | The peer that was asked had been removed, and waited two minutes for its check. Polls leave out such a peer | Exact ranks are due only of a member. Whatever another peer calls exact is still judged | `test_leaders.py` |
