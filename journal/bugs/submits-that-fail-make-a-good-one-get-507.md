# Other submits' reservations gave a final 507

**Found by** a model that tested the fixes for submits, commands and exports.

**How it showed.** While 40 submits waited that would archive nothing, a good one was told that the room was used up. The same command succeeded 20 s later.

**Cause.** A holder had one refusal for room that is taken and for room that is only [reserved](simultaneous-submits-overfill-the-disk.md).

**Fix.** It tells them apart. A submit that only reservations keep out gives back its own, so that two cannot block each other, and asks again. After 65 s, which outlasts a dead peer's reservations, it gets 503. One that is already evaluated holds up the finish, and waits only 5 s.

**Test.** `tests/peer/test_submits_under_strain.py`, `test_a_submit_waits_for_room_that_others_have_only_reserved`.

**Cost.** Near the limit, a 507 comes only when the submits ahead have ended.
