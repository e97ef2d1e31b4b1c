# A better result of an archived structure was called archived from its first copy on

**Found by** a model that tested the core.

**How it showed.** `get` called a result archived while one holder had it. In simulation that holder was then killed, and `get` gave the worse result again.

**Cause.** Being archived belonged to the id. A better result inherited it from its row, and the index, listings, lookups and seals each combined the best score with any result's mark.

**Fix.** Only a pin passes from one result of a structure to another (`Retention.passed_on`). The owner archives the better one as it does any pinned entry, once enough holders have it.
A promotion names its result by checksum, since another may take the row before that write.

**Tried and failed.** [Writing all copies at once](submit-during-a-restart-replaces-a-result.md) only shortened the time, and did nothing for a better result that comes as a leader or by repair.
Showing the worse result until then was rejected by reading: a holder has one row for an id.

**Test.** `tests/peer/test_archived_results.py`. The test of the index's order demanded the old rule, and now demands that exactly the archived results are marked.

**Cost.** An id that was archived shows `archived: false`, with its better score, until that has its copies. It is pinned meanwhile. Results that tie in score and traits still count as one.
