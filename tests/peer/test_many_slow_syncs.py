"""Repair takes no round of syncs for each few bundles."""

import asyncio

from evoring.model.candidate import Result, structure_id
from evoring.model.record import Bundle, seal
from evoring.peer.archive.store import Retention
from evoring.proving.faults import SlowDisk, Stop
from evoring.proving.sim.files import File
from tests.peer.test_bundles import heavy, rest
from tests.peer.test_configure import follow


def repaired_in_30_s(count):
    async def script(stage, machines):
        nodes, records = await rest(machines, 0), []
        for bundle in (Bundle(structure_id(n), 130_000, is_folder=True) for n in range(count)):
            machines[0].medium.files[bundle.name] = File(bundle.size, is_synced=True)
            nodes[0].ctx.bundles.port._had.add(bundle.name)
            records.append(seal(bundle.name, b"1", (), Result(-1.0), bundle=bundle))
        nodes[0].ctx.spawn(nodes[0].archive.put(records, {each.id: Retention.ARCHIVED for each in records}))
        await asyncio.sleep(30)
        return sum(each.id in nodes[1].archive.bundles for each in records)

    faults = Stop(at_s=1), SlowDisk(at_s=5, for_s=35, sync_s=6.5, victims=(1,))
    return follow(heavy(2, size=130_000, duration_s=45, faults=faults), script)[1]


def test_a_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync():
    assert repaired_in_30_s(1000) == 1000
