"""Repair that takes more rounds of syncs than P1 allows."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.many_slow_syncs import repaired_in_30_s


@known("a peer syncs at most 1,024 large bundles at once")
def test_four_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync():
    demand((held := repaired_in_30_s(4000)) == 4000, held)
