"""A spare copy goes only on the word of holders that have it, even if the floor passes it meanwhile."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings
from evoring.peer.archive import repair
from evoring.peer.archive.intake import Intake
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.storage import archive
from evoring.proving.faults import Kill
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch


@pytest.mark.parametrize("sender_hears", [True, False])
def test_a_leader_that_the_floor_passes_during_the_offer_is_not_dropped_as_spare(monkeypatch, sender_hears):
    """Peers 0 and 1 come back empty, and take nothing until a stand-in wants to drop its copy. That offer is slow."""
    ring, copies, passed = {}, [], []
    drop, supply, on_offer, follow = ArchiveStore.drop, Repair._supply, Intake._on_offer, ArchiveStore._follow_the_floor

    async def note_the_drop(shelf, labels):
        disks = [machine.medium.connection for machine in ring["machines"] if machine.id != shelf._ctx.me]
        copies.extend(sum(archive.get(disk, label.id) is not None for disk in disks) for label in labels)
        await drop(shelf, labels)

    async def slowly(keeper, span, version, peer):
        if version.only_in and (segment := keeper._archive.segments.get(span)):
            worst = min(segment.entries.values())
            await asyncio.sleep(10)
            passed.append(worst[:2] < keeper._register.run_state.floor.rank)
        return await supply(keeper, span, version, peer)

    def only_spares(intake, offer, sender):
        digests = offer.digests if offer.only_in else intake._segment(offer.segment).digests
        return on_offer(intake, type(offer)(offer.segment, digests, only_in=offer.only_in), sender)

    monkeypatch.setattr(repair, "SPARE_BUDGETS", 0)
    monkeypatch.setattr(Promoter, "_due", lambda *_: [])
    monkeypatch.setattr(ArchiveStore, "drop", note_the_drop)
    monkeypatch.setattr(ArchiveStore, "_follow_the_floor", lambda s: (sender_hears or s._ctx.me < 2) and follow(s))
    monkeypatch.setattr(Repair, "_supply", slowly)
    monkeypatch.setattr(Intake, "_on_offer", only_spares)
    faults, workload = (Kill(at_s=0, for_s=15, victims=(0, 1), disk="empty"),), Shape(cost_s=0.5, trend=5)
    times = {"duration_s": 50, "settle_s": 1, "finish_within_s": 1}
    scenario = calm(archive=ArchiveSettings(size=100), faults=faults, workload=workload, **times)
    watch(scenario, lambda _, machines: ring.update(machines=machines), must_pass=False)
    assert any(passed) and min(copies, default=3) >= 3
