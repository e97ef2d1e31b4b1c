# One restored disk showed an old best while the rest of the ring was up

**Found by** a model that tested the documented limits.

**How it showed.** A run began on one machine, was backed up, and grew to five. That machine was restored and started without a join address. Its first four or five reads gave 1.96 after 5.0 had been read, and it logged `resumed`.

**Cause.** It was the only voter of the epoch on its disk, so it had heard from every voter at once, before a later member's next probe.

**Fix.** A folder that was copied back counts as [a lost disk](../lost-disks.md), and a majority of those never catches up by itself. For a snapshot, which cannot be told, a cold start first listens for 3.5 s.

**Test.** `test_the_first_machine_of_a_ring_that_is_up_shows_nothing_old_after_a_restore` in `tests/peer/test_lost_disks.py`, with files and with a snapshot.

**Cost.** 3.5 s at a cold start of a launched ring.

**Tried and failed.** An earlier change asked the join addresses before catching up. The first machine of a ring has none.
