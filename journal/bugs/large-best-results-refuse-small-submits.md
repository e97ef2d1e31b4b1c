# Eighteen large results made a nearly empty archive refuse every submit

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** After 18 good submits of 1.2 MB into a search of 2 KB results, 10 of 10 submits of 2 KB got 507, with 27 of 200 MB in use.

**Cause.** Since the [first fix](one-large-result-refuses-all-submits.md), all 1,000 leaders were taken to be as large as the median of the best 33. Good submits are just what fills those places.

**Fix.** The median is taken over all the leaders on that peer, sampled evenly by rank.

**Test.** `tests/peer/test_submits_under_strain.py`, `test_large_results_at_the_top_leave_room_for_small_ones`.

**Cost.** If results grow during a search, the estimate follows later. Large submits still set it while they are most of a peer's leaders, as in the first moments of a run.

**Tried and failed.** Rejected: the mean. In the finder's case it is about 70 KB, or 35 times what the search makes.

## Poor submits passed for leaders

A simulated test of repair showed it once more, after an unrelated change had moved its five leaders. A peer that held only two of them made up the number with large, poor submits, and refused the next with a third of the room free.
The median is now of the ring's index of leaders, which is the same at every peer. `tests/peer/test_large_repair.py` fails without that.
