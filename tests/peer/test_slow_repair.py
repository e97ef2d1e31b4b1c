"""Repair keeps its 30 s on disks that take seconds to sync (P1)."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Leave, SlowDisk, StalledDisk
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


def without_a_new_copy_after_30_s(sync_s, count, size):
    dying, *others = ring_order(7)[:3]

    async def script(stage, machines):
        for batch in zip(*[iter(poor(count, size=size))] * 7, strict=True):
            await submit_all(machines, batch)
        held = {id: acknowledged(node) for id, node in evolving(machines).items()}
        shared = held[dying].intersection(*(held[id] for id in others))
        assert len(held) == 7 and len(shared) > 15
        while len(evolving(machines)) == 7:
            await asyncio.sleep(0.1)
        await asyncio.sleep(30)
        return shared.difference(*(acknowledged(node) for id, node in evolving(machines).items() if id not in others))

    faults = SlowDisk(at_s=28, for_s=35, sync_s=sync_s, victims="everyone"), Leave(at_s=30, victims=(dying,))
    scenario = calm(7, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=64, faults=faults)
    return follow(scenario, script, Inheriting())[1]


@pytest.mark.parametrize(
    ("sync_s", "count", "size"), [(3, 210, 400_000), (6.5, 210, 400_000), (12, 210, 400_000), (3, 420, 25_000)]
)
def test_entries_get_a_third_copy_within_30_s_on_slow_disks(sync_s, count, size):
    assert not without_a_new_copy_after_30_s(sync_s, count, size)


@pytest.mark.parametrize("seed", range(3))
def test_a_holder_whose_disk_hangs_does_not_hold_up_repair_from_one_that_works(seed):
    dying, stalled, _, heir = ring_order(4)

    async def script(stage, machines):
        for batch in zip(*[iter(poor(200, size=100_000))] * 4, strict=True):
            await submit_all(machines, batch)
        everything = set().union(*map(acknowledged, evolving(machines).values()))
        assert len(everything - acknowledged(evolving(machines)[heir])) > 32
        while len(evolving(machines)) == 4:
            await asyncio.sleep(0.1)
        await asyncio.sleep(20)
        return everything - acknowledged(evolving(machines)[heir])

    faults = StalledDisk(at_s=32, victims=(stalled,)), Leave(at_s=35, victims=(dying,))
    search = ISLANDS, ArchiveSettings(size=5)
    scenario = calm(4, *search, workload=QUICK, warm_up=0, duration_s=58, seed=seed, faults=faults)
    assert not follow(scenario, script, Inheriting())[1]
