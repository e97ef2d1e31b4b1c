# The best fell under "healthy" after most disks were wiped

**Found by** a model that tested the documented limits.

**How it showed.** Two of five peers were down while 5.0 was read. The other three came back empty, and `best` gave 1.99.

**Cause.** Once every voter had answered, the ring vouched for whatever it had. The value cannot be saved, but the three knew that their disks were empty, and nobody asked.

**Fix.** A vote says whether its [disk is lost](../lost-disks.md). If most are, reads and changes are refused, `status` names the disks, and `recover` accepts the loss.

**Test.** `test_no_best_is_shown_after_most_disks_were_lost_until_an_operator_accepts_that` and `test_a_lost_disk_stays_lost_across_a_restart` in `tests/peer/test_lost_disks.py`.

**Cost.** Availability: such a ring keeps evolving, but needs an operator to be read and to finish. Two tests that expected it to answer by itself now expect the refusal, and then `recover`.
The checker's 30 s to be normal again count from that `recover`.
