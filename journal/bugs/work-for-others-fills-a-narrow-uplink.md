# Work for other peers filled a narrow uplink

**Found by** a model that tested the limits.

**How it showed.** One peer had 4 Mbit/s up, while the others found about 100 leaders of 25 KB a second. As the last holder of a segment it repaired next to nothing in 32 s, and the whole segment was lost. Without any fault it stopped evaluating, and a restart resumed from state that was 89 s old.

**Cause.** An owner gets leaders at the whole ring's pace. It forwarded each to two holders, with no credit and no priority, and took each in as a migrant, which it then had to copy three times.

**Fix.** Forwarding and migrants share one leaky bucket, which gets half of the link's measured speed. They get nothing while the link is *busy*: last copies fill it, or large payloads to most receivers are late. An owner that declines a leader leaves it to its finder. A busy link also carries no pushes and no drawn migrants. While last copies fill it, every record waits for its turn, and no padding begins.

Two earlier tries failed in the simulator. With only the test for a busy link, forwarding came back in bursts of 4 s of the link, and the peer made 6 results in 24 s where it could make 24. An owner that declined for any finder made a ring of equally narrow links send more in all. So it declines only if the finder's link is better.

**Test.** `test_the_last_holder_repairs_before_it_forwards_the_leaders_of_others` and `test_migrants_leave_a_narrow_peer_room_for_its_own_results` in `tests/peer/test_repair_deadline.py`.

**Cost.** A narrow peer takes in fewer migrants. A declined leader costs its finder one more message of its size. `Coordinate` has a new field.
