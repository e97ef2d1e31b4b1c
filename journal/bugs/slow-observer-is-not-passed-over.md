# A slow observer was never passed over

**Found by** a model that tested the core.

**How it showed.** In a ring of 4, 1 and 1 peers, one starved observer left no list exact and submits at 6.6 s. A voter of the same machine was passed over after 7 s.

**Cause.** A newcomer must not be passed over, or it would never get its share. Every member without a vote was taken for one.

**Fix.** It asks `Config.is_newcomer`, which knows observers.

**Test.** `test_a_slow_observer_is_passed_over` in `tests/peer/test_dead_observers.py`.

**Cost.** None.
