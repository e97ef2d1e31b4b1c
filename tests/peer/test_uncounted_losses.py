"""`recover` says so when the absent may hold more acknowledged entries than it can count."""

import asyncio

from evoring.cli.members import _account
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive.repair import Repair
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Drain, Leave
from evoring.proving.workload import Shape
from tests.peer.test_configure import follow
from tests.peer.test_recover import insist
from tests.peer.watched import calm

ORDER = ring_order(9)


def plan(*faults):
    async def script(stage, machines):
        await asyncio.sleep(42)
        return await insist(machines[ORDER[8]], "recover", False)

    times = {"warm_up": 0, "duration_s": 50, "settle_s": 1, "finish_within_s": 1}
    islands, workload = IslandSettings(count=1, population=5), Shape(cost_s=0.5, weights_bytes=100, trend=5)
    return follow(calm(9, islands, ArchiveSettings(size=20), faults=faults, workload=workload, **times), script)[1]


def test_members_that_went_together_are_counted():
    recovery = plan(Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.acknowledged and not recovery.lost.uncounted and "unknown" not in _account(recovery)


def test_members_without_whom_the_ring_went_on_archiving_are_named():
    recovery = plan(Leave(at_s=12, victims=tuple(ORDER[:4])), Leave(at_s=35, victims=(ORDER[6],)))
    assert recovery.lost.uncounted == sorted(ORDER[:4])
    assert "an unknown number of acknowledged entries" in _account(recovery)


def test_members_that_went_before_they_had_handed_over_are_named(monkeypatch):
    monkeypatch.setattr(Repair, "_is_due", lambda *_: False)
    recovery = plan(Drain(at_s=30, victims=tuple(ORDER[:5])), Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.uncounted == sorted(ORDER[:5])
