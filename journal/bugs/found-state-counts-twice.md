# A lost state that turned up was counted twice for a moment

**Found by** a model that recorded clients' requests.

**How it showed.** A wiped peer restarted on the smaller side of a partition. Just after that healed, its `status` counted 774 evaluations of 734. The same count decides whether the budget is spent, so it could have ended a run early.

**Cause.** The evaluations of the lost state were cached as part of the other peers' count. The state that was then merged added them again.

**Fix.** A peer's own part of the count includes its lost evaluations, which are counted anew at each merge.

**Test.** `test_a_lost_state_that_turns_up_is_never_counted_twice` in `tests/peer/test_lost_work.py`. Two of its three seeds failed.

**Cost.** None.
