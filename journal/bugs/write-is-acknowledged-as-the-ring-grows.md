# A write was acknowledged with one copy just after the ring had grown

**Found by** the outside check: `submits-while-the-ring-shrinks` on `5581b321`, once, on overloaded cores.

**How it showed.** A ring of one admitted two newcomers. 6 ms later its first member logged a submit as archived, with itself as the only holder. The entry had three copies at the finish, and nothing was lost.
The submit had begun 6 s before the join, so its client could not tell this from an acknowledgement just before the join.

**Cause.** `Writer.write` counted the holders as soon as a coordinator answered. The answer then passed through a callback and an event before the write returned, and the new epoch arrived in those turns of the loop.

**Fix.** The holders are counted again in the turn that acknowledges. If they no longer suffice, the write is repeated.

**Test.** `test_a_write_is_not_acknowledged_if_the_ring_grows_just_after_its_coordinator_has_answered` in `tests/peer/test_changing_rings.py`. It raises the number of copies in that gap directly, and not by a join.
