# Small batches were sent again into a full queue

**Found by** the model that limited [the work for other peers](work-for-others-fills-a-narrow-uplink.md), when that change made a test's copy 16 s old.

**How it showed.** On a link of 20 KB/s, a peer queued 200 KB of repair in 10 s, none of it in a batch that had credit.

**Cause.** A batch of up to 1,500 bytes is not reported, and is sent again whenever its pull is repeated. One that is just too large for a datagram waits in the link's queue, so it was sent again several times a second.

**Fix.** While the link has a queue, a repeat is told for that long that the batch is coming. Those 10 s now have 64 KB, and the oldest copy is 11 s old.

**Test.** `test_the_newest_copy_stays_current_though_the_lists_of_leaders_fill_the_link` in `tests/peer/test_narrow_links.py` fails without it.

**Cost.** If such a batch is lost with its connection, it comes up to 5 s later.
