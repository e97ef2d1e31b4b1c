"""The measures of a lost zone and of a wave of notice, on a ring that is well and on one that is made worse."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.archive.repair import Repair
from evoring.proving.drill.variant import Variant
from evoring.proving.faults import Pause
from evoring.proving.scenario import load
from tests.proving.check.fixtures.outage import FALCON, FAULTS, missed_targets, outcomes


@pytest.mark.parametrize("seed", range(3))
def test_a_small_falcon_meets_the_targets_for_faults(seed):
    assert not missed_targets(seed)


def test_a_stall_of_the_others_shows_as_a_fall_in_their_goodput():
    """Two of the eight, with a quarter of their evaluators, stand still for 5 s."""
    found = outcomes(replace(FALCON, faults=(*FAULTS, Pause(at_s=20, for_s=5, victims=(10, 11)))))
    assert found["Zone lost: the others' goodput falls"] == ("missed", pytest.approx(22, abs=5))
    assert found["Zone lost: it is over a point lower for"][1] in (5, 10)


def test_a_ring_that_repairs_nothing_is_never_seen_to_restore_its_copies(monkeypatch):
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(1e6))
    found = outcomes(replace(FALCON, faults=FAULTS[:1]))
    assert found["Zone lost: copies restored"] == ("missed", None)


def test_leavers_that_have_too_little_time_are_counted():
    hasty = replace(FAULTS[1], leave_within_s=0.01)
    assert outcomes(replace(FALCON, faults=(hasty,)))["Wave: leavers that did not hand over"] == ("missed", 3)


def test_falcon_has_its_mix_of_widths_at_any_size():
    ring = load("falcon").ring
    assert [ring.widths.count(width) for width in (192, 64, 16, 4)] == [21, 60, 100, 132]
    assert len({(ring.site_of(peer), width) for peer, width in enumerate(ring.widths)}) == 12
    tenth = Variant(peers=31, evaluators_share=0.25).of(load("falcon")).ring
    assert [tenth.widths.count(width) for width in (48, 16, 4, 1)] == [3, 6, 9, 13]
