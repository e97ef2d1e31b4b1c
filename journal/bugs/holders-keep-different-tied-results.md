# The holders of an entry kept different weights for it

**Found by** a model that tested two results of one structure.

**How it showed.** A structure was evaluated twice with the same score and traits. Each holder kept the result that it got first, for good. So the weights that a client had been shown could have one copy, and a download or export failed when that holder died.

**Cause.** Results were ordered by score and traits alone, and a segment's digests covered no more.

**Fix.** `elites.order_of` breaks ties by the record's checksum. Rows, a segment's digests, repair, lookups and readers of stopped folders all follow it. A holder gives up its result only once the higher one is synced there with its weights.

Putting the checksum into every label was rejected. The index is stored and sent to every peer, and a tie changes no list.

**Test.** The first two in `tests/peer/test_one_result_stays.py`.

**Cost.** A number in memory for each entry, and five bytes for each label in repair. A tied result that comes later may now replace an earlier one, as a better result does.
