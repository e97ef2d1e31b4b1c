# A drain threw leaders away, and `try` advised too little disk

**Found by** a model that reviewed the release.

**How it showed.** When 12 peers were drained to 3, 588 of the best 1,000 were let go without a word. A ring that had been formed by joining held fewer leaders than `try` had said.

**Cause.** The floor rose for want of room on the peers that stayed. The estimate took equal segments, but a newcomer halves one.

**Fix.** A ring that shrinks keeps as many leaders as the largest ring had room for. The advice allows for a segment of three shares.

**Test.** `test_a_ring_that_is_drained_keeps_the_leaders_that_it_had_room_for` and `test_the_advice_holds_for_the_segments_of_a_ring_that_has_grown`.

More is in [The index of the leaders](../index-of-leaders.md) and [How much room a peer needs](../footprint.md#segments-are-not-equal).
