"""Repair takes no round of syncs for each few bundles."""

from tests.peer.fixtures.many_slow_syncs import repaired_in_30_s
from tests.peer.watched import without_repeats


def test_a_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync(monkeypatch):
    without_repeats(monkeypatch)  # the next test has them
    assert repaired_in_30_s(1000, later_s=0) == 1000


def test_four_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync():
    assert repaired_in_30_s(4000) == 4000
