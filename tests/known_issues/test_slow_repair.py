"""Repair pulls one batch, and waits for its sync before it pulls the next."""

import asyncio

from evoring.model.search import ArchiveSettings
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Leave, SlowDisk
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_poor_links import acknowledged
from tests.peer.test_submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


@known("repair moves one batch for each sync")
def test_entries_get_a_third_copy_within_30_s_on_slow_disks():
    dying, *others = ring_order(7)[:3]

    async def script(stage, machines):
        for batch in zip(*[iter(poor(210, size=400_000))] * 7, strict=True):
            await submit_all(machines, batch)
        held = {id: acknowledged(node) for id, node in evolving(machines).items()}
        shared = held[dying].intersection(*(held[id] for id in others))
        assert len(held) == 7 and len(shared) > 15
        while len(evolving(machines)) == 7:
            await asyncio.sleep(0.1)
        await asyncio.sleep(30)
        return shared.difference(*(acknowledged(node) for id, node in evolving(machines).items() if id not in others))

    faults = SlowDisk(at_s=28, for_s=35, sync_s=3, victims="everyone"), Leave(at_s=30, victims=(dying,))
    scenario = calm(7, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=64, faults=faults)
    lacking = follow(scenario, script, Inheriting())[1]
    demand(not lacking, len(lacking))
