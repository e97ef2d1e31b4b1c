# A fork tested on cut training flights

**Found by** a model that tested the pitch problem.

**How it showed.** Logs of 100 minutes were cut to their last 8, and 2 of 7 training flights were then held out.

**Cause.** The record kept 12 landmarks of a flight, and a tenth of it seldom had the 2 that are needed. A resampled or coarsely rounded flight has none of them.

**Fix.** The record keeps up to 128, and a hash of the log's name. If a used flight still cannot be traced, unknown flights go to training. If that leaves too few to hold out, as when all logs are renamed and resampled, a flight gets the split of any lost one whose outline it has. The outline is 32 means of the target, which the record keeps too. Real flights that were interpolated at 0.1 to 2.5 times their rate correlated with their own by 0.987 or more. No two of 17 real logs reached 0.85, and the limit is 0.95. Refusing such a fork was rejected, since seeds for another fleet look the same.

**Test.** `test_a_flight_that_has_lost_its_landmarks_is_known_by_its_name` in `tests/pitch/test_splits.py`, the two after it, and the two tests of forks at the end of that file.

**Cost.** A run file grows by up to 18 kB, and by 83 bytes a flight. If all logs are renamed, resampled and also cut, they look like new flights, and some are held out. A record of 0.4.0 has no outlines.

**Why that is a condition.** A fork has only the record of the old logs, not their rows, so it cannot fit a filter or compare bends. We tried to match a new flight's outline with any span of a recorded one, on 200 pairs of random walks of 2,000 rows:

| The part that is kept | Found in its own flight | Found in another flight |
|---|---|---|
| Nine tenths | 200 | 22 |
| A half | 182 | 18 |
| A quarter | 94 | 20 |

So it misses short parts, and takes one pair of strangers in ten for one flight. A fleet of 20 would trace nearly every new flight to some old one. A finer outline only moves the length at which a part is too short, unless the record holds the whole log, and [resemblance is no proof](converted-copy-lands-in-test.md) even then.
The user knows which log is which, and names the held-out ones. The last test of `tests/pitch/test_flights.py` shows that this holds.
