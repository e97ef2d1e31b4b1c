# One full disk in a ring of three blocked the finish

**Found by** a model that tested restarts and the finish.

**How it showed.** One disk of three filled up. The run had not finished 60 s after `stop`, though the finish is promised with room on a majority of the disks.

**Cause.** A leader left the outbox only with three copies, and a peer with an outbox is never done. The best stood still too, so a target fitness was never reached. The checker had asked for a finish only where three disks had room.

**Fix.** If every member has answered, and most have synced the leader while the rest refuse, it is ranked with those copies. It is not logged as `replicated`, and not archived or acknowledged until repair has made the third. A submit stays in the outbox and is tried again, but no longer holds up the finish. A member that is merely silent still does.

**Test.** `test_a_ring_of_three_finishes_with_its_true_best_though_one_disk_takes_nothing` in `tests/peer/test_full_disks.py`, for a full disk and a stalled one.

**Cost.** While the disk is full, the best may have its weights on two disks only. The reply to `Coordinate` has one more field.

**Tried and failed.** With a stalled disk the first fix still hung: a peer's call to itself has no timeout, so the stalled peer waited for its own copy for ever.
