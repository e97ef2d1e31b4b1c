# Failed structures were never tried again after a drain or a kill

**Found by** a model that tested restarts and the finish.

**How it showed.** One peer's data was away for 3 s, and the peer was then drained. A space of 300 points "ran out" without the 10 that had failed.

**Cause.** The ring counts a failed structure as known within seconds. The list of those to try again reached the peer's own disk after 30 s, and no other disk ever.

**Fix.** The list is a part of the island state (`peer/search/retries.py`), so it is committed, copied and adopted with it. A list of format 2 is taken in at the first start.

**Test.** `tests/peer/test_what_outlives_a_peer.py`: a drain, a kill, and an empty disk.

**Cost.** A commit or a delta that follows a failure carries up to 32 KB more, and a state up to 1 MB. Each of a leaver's three heirs tries its failed structures, so one may be evaluated three times.

**Tried and failed.** In the state's head, the list would be written and sent whole every second. With a record for each structure, their names alone would add up to 400 KB to each head.
