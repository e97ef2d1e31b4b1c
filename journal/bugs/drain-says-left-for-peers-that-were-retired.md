# `drain` said that a retired peer had left, and a retired peer with notice exited as if it had

**Found by** a model that tested founding, recovery and upgrades.

**How it showed.** The standing order retired a peer that was cut off. `drain --until-left` said "Left", and switching the machine off on that word lost 42 of 300 leaders.

**Cause.** "No member any more" was taken for "has handed everything over", in three places: `drain --until-left`, plain `drain`, and a peer's own exit after notice.

**Fix.** Each looks at who was retired. `drain` fails and says to keep the folders. The peer exits with status 3, unless it is let in again and then leaves in time.

**Test.** `tests/cli/test_until_left.py`, and `test_a_retired_peer_that_is_not_let_in_again_says_that_it_has_not_handed_over` in `tests/peer/test_notice_beside_a_crash.py`.

**Cost.** At first the config named only the latest 64 retired peers, so an earlier one still passed for one that had left. It now knows all (`tests/peer/test_long_retired.py`), [the early ones by a bit each](config-names-every-peer-that-was-ever-retired.md).

**Tried and failed.** Refusing the request in the ring was written and undone: a list with one retired id would have drained none of the others.
