# Counts were wrong after a leave, a retirement or a `continue`

**Found by** a model that reviewed the release.

**How it showed.** Failures fell with each leaver. What a retired peer made while it was cut off was never counted. A `continue` for 10 more evaluations made 40 on wide peers.

**Cause.** A former member was credited only with its last known row. A peer with new rules began a job on each evaluator before the token brought its share.

**Fix.** The config lists former members with their credits, and whoever adopts their state reports their counts. A hub freezes the peers, and then shares the budget out.

**Test.** `test_leavers_rows_are_spread_in_two_copies_and_their_counts_stay`, `test_what_a_retired_peer_made_while_it_was_cut_off_counts_once_it_is_back` and `test_wide_peers_make_exactly_what_a_continue_adds`.

More is in [Keeping the budget](../budget.md#shares-from-a-hub).
