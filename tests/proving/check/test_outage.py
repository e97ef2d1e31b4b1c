"""The measures of a lost zone and of a wave of notice, on a ring that is well and on one that is made worse."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.archive.repair import Repair
from evoring.proving.check import measure, tables
from evoring.proving.drill.variant import Variant
from evoring.proving.faults import Leave, Pause, Preempt
from evoring.proving.scenario import load
from evoring.proving.sim import simulate

SMALL = load("zone-destroyed")
FAULTS = Leave(at_s=15, victims=(0, 1, 2, 3)), Preempt(at_s=35, victims=(4, 5, 8))
FALCON = replace(
    SMALL,
    name="falcon-small",
    duration_s=50,
    ring=replace(SMALL.ring, evaluators=((1, 2), (3, 1)), shuffle=0),
    workload=replace(SMALL.workload, rediscover_share=0),
    clients=replace(SMALL.clients, status=0.1),
    faults=FAULTS,
)


def outcomes(scenario):
    rows = tables.rows(measure(simulate(scenario).history))
    return {row.name: (row.outcome, row.value) for row in rows if row.target}


def missed_targets(seed):
    found = outcomes(replace(FALCON, seed=seed))
    names = [name for name in found if name.startswith(("Zone lost", "Wave", "Counts"))]
    assert len(names) == 7
    for name in (name for name in names if "goodput" in name or "Counts" in name):
        assert found[name][1] < (5 if "goodput" in name else 7), f"no near miss: {name}, {found[name]}"
    return [name for name in names if found[name][0] != "met"]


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
