# The finish waited for an unbounded backlog of leaders

**Found by** a model that checked a record of clients' requests, and again by one that tested the core under load.

**How it showed.** Three peers with 16 evaluators each and `archive.size = 30000` had over 6,000 results in each outbox after 35 s. The run had not finished 60 s after `stop`.

**Cause.** Nothing slowed evaluation when results came faster than they were delivered. Each delivery also pruned and sorted the whole outbox, so a backlog made delivery slower. The answer to a poll of the leaders took time in the square of their number.

**Fix.** A peer that is delivering breeds nothing while its outbox has over 1,000 results and over 5 s of deliveries. A backlog that a cut has left shrinks by one for every two delivered, so the search goes on meanwhile. A large outbox is sorted at most four times a second, and the poll's answer is linear. The same case, on three shared cores with slept evaluations, then had about 1,000 in each outbox, and finished in 18 s. With `archive.size = 100000` and 126,000 evaluations of 2 ms, on the same cores of a loaded machine, the outboxes stayed under 800, but the finish took 30.1 s, just over its 30 s (one run, not traced).

**Test.** `tests/peer/test_no_progress.py`.

**Cost.** While nearly every result is a leader, a peer evaluates no faster than it delivers: 20,100 evaluations in place of 25,300 in that case.

**Tried and failed.** A fixed bound was rejected, since a peer that is cut off must go on evaluating.

## Large leaders

The second finder showed it again with the default `archive.size`: 16 results of 500 KB a second, on an uplink of 100 Mbit/s, finished 37 and 57 s after `stop`. The backlog that is always allowed was 1,000 results whatever they weighed.
It is now also at most 10 MB. The test is in `tests/peer/test_narrow_uplinks.py`.
