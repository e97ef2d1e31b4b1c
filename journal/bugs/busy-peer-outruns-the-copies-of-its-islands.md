# A busy peer outran the copies of its islands

**Found by** a model that checked a record of clients' requests.

**How it showed.** A peer made 16 results of 500 KB a second, on an uplink of 100 Mbit/s. When it lost its disk, with every holder up, it recovered a state that was 47 s old, and 61 s in another run.

**Cause.** A peer stopped only if no disk at all saved its work, and its own did. Each delta took longer than the last, since it held all that was made meanwhile.

**Fix.** If the newest copy weighed over 1 MB and took over 2 s, the peer breeds nothing until a newer one has come in good time, or for 15 s.

**Test.** `tests/peer/test_narrow_uplinks.py`, `test_a_peer_does_not_outrun_the_copies_of_its_islands`. Simulated, the newest copy was up to 37 s old before the fix.

**Cost.** Such a peer evaluates only as fast as its link carries one copy in good time.

**Tried and failed.** Rejected: to go by the age of the newest copy. A peer that has just been cut off, or whose holders' disks are slow, would then stand idle, and gain nothing by it.
