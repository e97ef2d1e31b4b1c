"""Repair takes no round of syncs for each few bundles."""

import asyncio
from types import SimpleNamespace

import pytest

from evoring.model.candidate import Result, structure_id
from evoring.model.record import Bundle, seal
from evoring.peer.archive.store import Retention
from evoring.peer.storage import archive
from evoring.proving.faults import SlowDisk, Stop
from evoring.proving.sim.disk import Disk
from evoring.proving.sim.files import File
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.many_slow_syncs import repaired_in_30_s
from tests.peer.watched import evolving, without_repeats


def test_a_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync(monkeypatch):
    without_repeats(monkeypatch)  # the next test has them
    assert repaired_in_30_s(1000, later_s=0) == 1000


def test_four_thousand_bundles_are_repaired_in_30_s_on_a_disk_that_takes_6_s_to_sync():
    assert repaired_in_30_s(4000) == 4000


@pytest.mark.parametrize("size", [100_000, 1_000_000])
@pytest.mark.parametrize("later_s", [0, 2, 4])
@pytest.mark.parametrize("syncs", [0.5, 2])
def test_a_repaired_bundle_outlasts_a_power_cut_two_syncs_after_it_came(monkeypatch, size, later_s, syncs):
    """The database is never idle, and the source dies with the cut. An earlier cut leaves no row without weights."""

    async def keep_busy(node):
        while True:
            await node.ctx.store.put("busy", 1)

    async def script(stage, machines):
        nodes, (source, taker) = await rest(machines, 10), machines
        nodes[1].ctx.store._disk._rng = SimpleNamespace(random=lambda: 0.5)  # each sync takes just its time
        nodes[1].ctx.spawn(keep_busy(nodes[1]))
        await asyncio.sleep(later_s)
        source.medium.files[bundle.name] = File(size, is_synced=True)
        nodes[0].ctx.bundles.port._had.add(bundle.name)
        nodes[0].ctx.spawn(nodes[0].archive.put([record], {record.id: Retention.ARCHIVED}))
        while taker.medium.files.get(bundle.name, File(0)).size < size:
            await asyncio.sleep(0.01)
        await asyncio.sleep(syncs * 6 + 0.1)
        source.take_down("power_loss"), taker.take_down("power_loss")
        taker.launch([], "intact")
        await asyncio.sleep(40)
        held = evolving(machines)[1].archive
        return bool(held.label(record.id)), held.count_weightless(), archive.incoming(taker.medium.connection)

    monkeypatch.setattr(Disk, "cut", lambda disk, keep_unsynced, cut=Disk.cut: cut(disk, keep_unsynced=False))
    bundle = Bundle(structure_id(0), size, is_folder=True)
    record = seal(bundle.name, b"1", (), Result(-1.0), bundle=bundle)
    faults = Stop(at_s=1), SlowDisk(at_s=15, for_s=40, sync_s=6, victims=(1,))
    assert follow(heavy(2, size=130_000, duration_s=100, faults=faults), script)[1] == (syncs == 2, 0, [])
