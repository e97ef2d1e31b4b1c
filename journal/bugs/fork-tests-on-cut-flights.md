# A fork tested on cut training flights

**Found by** a model that tested the pitch problem.

**How it showed.** Logs of 100 minutes were cut to their last 8, and 2 of 7 training flights were then held out.

**Cause.** The record kept 12 landmarks of a flight, and a tenth of it seldom had the 2 that are needed. A resampled or coarsely rounded flight has none of them.

**Fix.** The record keeps up to 128, and a hash of the log's name. If a used flight still cannot be traced, unknown flights go to training.

**Test.** `test_a_flight_that_has_lost_its_landmarks_is_known_by_its_name` in `tests/pitch/test_splits.py`, and the two after it.

**Cost.** A run file grows by up to 18 kB, and by 18 bytes a flight. If all logs are both renamed and resampled, they look like new flights, and some are held out.
