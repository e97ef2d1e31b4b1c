# A peer with notice left too few copies beside a member that was down

**Found by** a model that tested the core. It is partly open.

**How it showed.** In a ring of four, one member rebooted for 55 s, and another got 100 s of notice. It left after a third of that, with two copies of each entry.

**Cause.** After a third of its notice, a peer [counts only the members that can take copies](nobody-can-leave-while-one-of-three-stayers-is-down.md), however much time is left.

**Fix.** It waits for the others until a third of its notice is left, or 30 s if that is more. Nothing changes for a notice of up to 45 s.

**What is left.** If the member is still away then, every disk that can take a copy has one, and there are fewer than three. The machine goes in any case. The leaver warns that its folder should be kept, and that folder brings the entries back.

**Tried and failed.** In 798d9a9c, such a peer stayed a member. The open test then passes, but only since the third copy is on a machine that has gone. No wave could leave beside a crash any more, so that was undone.

**Test.** `test_a_peer_with_long_notice_waits_for_a_member_that_reboots_and_still_leaves_in_time` in `tests/peer/test_notice_beside_a_crash.py`. What is left is in `tests/known_issues/test_absent_heirs.py`.

**Cost.** Beside a member that stays down or full, a shutdown with 100 s of notice takes about 67 s instead of 33 s.

**Later.** [A change of design](../leaving-with-two-copies.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
