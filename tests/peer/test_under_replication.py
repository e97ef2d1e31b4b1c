"""`status` says how long the oldest thing has lacked copies."""

from evoring.cli import words
from evoring.peer import status
from evoring.proving.faults import Kill
from tests.peer.fixtures.copies_beside_leavers import with_submits
from tests.peer.fixtures.shared_link import NARROW_FROM_S, narrowed
from tests.peer.watched import evolving, watch


def noting(seen):
    def look(stage, machines):
        if node := evolving(machines).get(0):
            seen[round(stage.now())] = status.of_ring(node, None, False)

    return look


def test_entries_age_for_as_long_as_no_third_peer_can_take_them():
    seen, fault = {}, Kill(at_s=12, for_s=30, victims=(2,), disk="empty")
    watch(with_submits(3, warm_up=0, duration_s=60, faults=(fault,)), noting(seen))
    assert seen[11].under_replicated_s <= 3 and "lacked" not in words._copies(seen[11])
    assert 22 <= seen[40].under_replicated_s <= 28 and "has lacked copies for 2" in words._copies(seen[40])
    assert seen[59].under_replicated_s <= 3


def test_results_that_a_link_is_too_slow_for_are_shown_until_they_have_crossed(monkeypatch):
    """It narrows to a tenth of the new results, which is beyond P9."""
    narrowed(monkeypatch, 0.1, 100_000, 0, noting(seen := {}), 120)
    ages = {time: each.under_replicated_s for time, each in seen.items()}
    assert ages[NARROW_FROM_S - 1] <= 3 and max(ages.values()) > 15
