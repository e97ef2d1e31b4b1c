# Restored founders said `resumed`, and a moment later `recovered`

**Found by** a model that tested the documented limits.

**How it showed.** Three founders of a ring of seven were restored and started together, with the other four up. In 6 of 11 restores one logged `resumed`.

**Cause.** The survey for newer state was conclusive once every member of the old epoch had answered, and the three answered each other.

**Fix.** The report waits until the peer has caught up, or has [listened](../lost-disks.md#snapshots) for later members. A folder that is a copy says `resumed` only if a ring with good disks has vouched for it, as after a move.

**Test.** `test_restored_founders_wait_for_the_members_that_joined_later` and `test_a_folder_that_was_moved_resumes_if_the_ring_vouches_for_it` in `tests/peer/test_lost_disks.py`.

**Cost.** A restart now waits up to 3.5 s to catch up before it evaluates, where it waited up to 0.5 s. It usually takes under a second.
