# A narrow new holder of large weights got no stand-in

**Found by** a model that tested the limits.

**How it showed.** The next peer in line had 8 Mbit/s. One holder was lost, and the two others 32 s later. 22 to 26 of 33 entries were gone, though three idle peers had quick links.

**Cause.** A stand-in waited for 8 s plus the segment's size at 1 MB/s, which is 74 s for a full segment. On a full core there was none at all.

**Fix.** The formula is deleted. A new holder of over 1 MB is asked for its pace, which is the share of the segment that arrives each second. From 8 s on it gets a stand-in unless that pace finishes within 20 s. Two new holders begin at opposite ends, so their paces add up, and they have 25 s. On a full core, one holder of each segment gets a stand-in by the same rule.

A stand-in after 8 s whatever the pace was rejected by arithmetic. If the narrow link is the sender's own, each stand-in takes a share of it for entries that already have a second copy.

**Test.** `test_a_narrow_new_holder_of_large_weights_gets_a_stand_in` in `tests/peer/test_repair_deadline.py`. The next test there guards the sender's own link.

**Cost.** A new request, `AskPace`, every 2 s while a large repair lasts. A last holder that needs over 25 s for a segment now shares its link with stand-ins.

**What failed.** Those stand-ins filled the links in a wave of leaves (`tests/peer/test_heavy_states.py`). So there is none while the paces fill the sender's link. And while peers leave, a segment whose usual holders are all up has four times as long.
The factor was found on that test's seed: with 1 a leaver was late and evaluations fell by 29%, with 2 they fell by 12%, and with 4 by 5%. These are seeds 0 to 7 of its scenario:

| While peers leave | Seeds with a late leaver | Fall of the evaluations in the wave |
|---|---|---|
| 0.6.0 | 2, 3, 5 and 7 | 0 to 14% |
| Four times as long for every segment | The same | 0 to 5% |
| **Four times as long if all its usual holders are up** | The same | 0 to 5% |
| No stand-in at all for such a segment | The same | 0 to 5% |

The second would make a lost holder's segment wait 32 s during any drain, and the last has no bound. A narrow holder that comes back on an empty disk during a drain still waits those 32 s for its stand-in.
The test passes by its seed, as it did on 0.6.0. The late leavers are a known issue.
