# In a finished ring, peers with notice gave up leaving after 1.5 s, and exited 0

**Found by** a model that tested the operator's tools.

**How it showed** 5 of 8 spot machines got notice after the finish, and the network dropped everything for 2.5 s. 4 or 5 stayed members, every launcher exited 0 in silence, and `best` gave 503 (3 of 3). With a cut of 5 s, 34 and 24 of 100 acknowledged entries were on none of the remaining disks.

**Cause** A shortcut for shutting a finished ring down. A peer that had not been agreed to be leaving within 1.5 s took it that nobody stayed. The peer's process and its launcher each excused any peer that had seen the finish.

**Fix** The shortcut needs every other staying member's own word that it has notice, from its row. The peer then logs `ring_ends`, and only that makes its status 0. Otherwise it tries for all of its time, and exits 3 if it fails.

**Test** `tests/peer/test_notice_after_the_finish.py`, `tests/ring/test_notice_after_the_finish.py`.

**Cost** If a finished ring is shut down while a member is down, or some members lack `--leave-on-exit`, those that have it may use up their grace and exit 3. They cannot tell that from a cut.

**Tried and failed** Rejected by reasoning: taking the shortcut when all peers in reach have notice and are a majority. That is so for 5 of 8 that are cut off together.
