# A `top` just after the finish called no rank exact

**Found by** the simulator, in seed 80002246 on `5e82435`.

**How it showed.** A `top` that came 1 ms after the finish, in a ring without faults, had the right list and an `exact_to` of 0.

**Cause.** After the finish only a later poll will do, so the peer asked a hub for one. The hub had not heard of the finish, and broadcast the outcome under the epoch before. Its answer counts for the asker's epoch,
but it came second and had the same time, so it was dropped as no newer.

**Fix.** Outcomes are ordered by epoch, and then by time.

**Test.** `tests/peer/test_top_at_the_finish.py`.
