# One unreadable file ended a peer's history

**Found by** a model that tested the ring's core.

**How it showed.** An old file gave EACCES at the start, and none of the session's 362 rows was written or copied.

**Cause.** The listing failed if any one file did, and every new segment needs the listing.

**Fix.** Such a file is listed with the least size, and read again at each look. It is neither confirmed nor dropped meanwhile. Failures go into a new table if the old cannot be read.

**Test.** `tests/host/test_history_durability.py`.

**Cost.** None.
