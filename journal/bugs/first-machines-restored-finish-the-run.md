# Restored founders showed an old best, denied an entry and finished the run

**Found by** a model that tested the documented limits, which argued that no protocol avoids it.

**How it showed.** A ring grew from three to seven. Everything went down, and the three were restored and started before the rest. The best fell from 5 to 2, an acknowledged entry gave a sure 404, and after `stop` three of seven finished.

**Cause.** They were all the voters of the epoch on their disks.

**Fix.** The argument holds for snapshots, but copied files [can be told](../lost-disks.md#the-mark). Such peers refuse the best and the finish. A 404, or a listing that names no silent peer, now also needs a peer that has caught up.

**Test.** `test_restored_founders_wait_for_the_members_that_joined_later` in `tests/peer/test_lost_disks.py`, and `tests/ring/test_restores.py` on real folders.

**Cost.** Restoring or moving most folders of a launched ring takes a `recover`. The changelog has that step.

**Tried and failed.** Refusing only the best left the sure 404, as a search for an entry asked nobody to have caught up. For snapshots with the later members silent, [no fix is possible](../lost-disks.md#snapshots).
