# The 17th peer to join from one machine and folder got a member's id

**Found by** a model that tested the core.

**How it showed.** Sixteen peers joined from one machine, and each folder was then moved to a machine of its own. The next exited, since another process ran under its id.

**Cause.** A machine and folder had 16 seats. With all taken, an applicant fell back to the first.

**Fix.** They have one more seat than a ring can have members, and the fallback is gone.

**Test.** `test_a_folder_has_a_free_seat_however_many_of_its_peers_have_moved_away`.

**Cost.** None.
