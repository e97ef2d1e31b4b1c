# A slow peer answered `top` before it had heard of any poll

**Found by** the outside check: `join-at-the-finish`, at a load of 8 a core.

**How it showed.** A peer that had joined 0.3 s earlier called no rank exact, while the others called 100. That is cautious, not wrong.

**Cause.** A peer whose list is too old asks for a poll and waits for it. Under load it rightly asks for none, but it then did not wait either, though the token's holder polls every 2 s anyway.
The record does not show that peer's slack. A simulated newcomer with round trips of 60 ms shows the same answer for this reason.

**Fix.** It waits for the next poll, for the same 2.5 s at most. It still answers at once while it suspects a peer, loses packets, has poor links or has no majority.
A first form waited on poor links too, and made reads take 4 s in `test_poor_links_in_a_large_ring.py`.

**Cost.** On a ring so overloaded that no poll succeeds, each `top` takes 2.5 s longer. `crowded-reads` passed once with the fix and once without it, so no gain is shown there.

**Test.** `test_a_slow_newcomer_waits_for_the_next_poll_before_it_answers`.
