"""Restarts, downloads and backups find the bundles that the ring keeps, and ask for no others."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from evoring.model.candidate import Candidate, Result
from evoring.model.errors import NotFound
from evoring.model.record import Bundle, Record, seal
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.inventory import Inventory
from evoring.peer.storage import archive
from evoring.proving.faults import Partition
from evoring.proving.workload import submission
from evoring.results.backup import taking
from evoring.results.seal.lacks import lacks_of
from evoring.results.seal.merge import Merge
from evoring.system.bundles.unread import save_current, save_weights, unread
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.watched import evolving
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.incomplete import disk


def test_a_start_finds_the_bundle_of_an_entry_whose_files_are_empty(tmp_path):
    record = seal(bytes(16), b"1", (), Result(1.0), bundle=Bundle(bytes(32), 0, True))
    hill_ring(tmp_path, [[]])
    with disk(tmp_path) as connection:
        archive.put(connection, record, 1.0, archive.Retention.ARCHIVED)
        assert archive.bundles(connection) == {record.id: record.bundle}


def test_every_peer_serves_both_results_of_a_structure_that_two_sides_evaluated():
    async def script(stage, machines):
        await rest(machines, 6)
        ids = {(await machines[at].request("submit", submission(n))).id for n in range(4) for at in (0, 1)}
        await asyncio.sleep(50)
        nodes = evolving(machines)
        held = [(at, id) for at in nodes for id in sorted(ids) if nodes[at].archive.label(bytes.fromhex(id))]
        copies = [await machines[at].request("record", (id, True)) for at, id in held]
        records = list({record.ref: record for record in copies}.values())
        assert len(records) > len(ids)
        for machine in machines:
            for record in records:
                assert await machine.request("record_naming", (record.bundle.name, record.ref, None)) == record
        return True

    faults = (Partition(at_s=2, for_s=45, victims=(0, 2, 4)),)
    assert follow(heavy(6, size=MB, duration_s=100, faults=faults), script)[1]


def test_a_download_begins_again_if_the_ring_has_kept_another_result_but_not_into_a_pipe(tmp_path):
    def fail():
        raise NotFound("the ring no longer has those weights")

    kept = Candidate("00", 1, 1.0, b"kept")
    results = unread(kept, Bundle(bytes(32), 4, False), fail), kept
    save_current(save_weights, iter(results).__next__, tmp_path / "weights")
    assert (tmp_path / "weights").read_bytes() == b"kept"
    with pytest.raises(NotFound):
        save_current(save_weights, iter(results).__next__, Path("/dev/null"))


def test_a_backup_needs_a_dead_peers_own_members_and_not_the_migrants_that_nobody_keeps():
    class Written(set):
        earlier = ()

    async def script(stage, machines):
        await asyncio.sleep(40)
        machines[0].take_down("kill")
        nodes = await rest(machines, 40)
        merge, written = Merge(nodes[1].ctx.run_file), Written()
        for peer in nodes:
            disk = msgspec.msgpack.decode(await machines[peer].request("holdings", (peer, None)), type=Inventory)
            merge.add(str(peer), disk)
            encoded = await machines[peer].request("holdings", (peer, [each.ref for each in disk.held]))
            records = msgspec.msgpack.decode(encoded, type=list[Record])
            written.update(each.ref for each in records if nodes[peer].ctx.bundles.has(each.bundle.name))
        return merge.seal(), written

    scenario = heavy(size=MB, cost_s=1.0, duration_s=95)
    search = replace(
        scenario.search, islands=IslandSettings(count=1, population=8), archive=ArchiveSettings(size=2, disk_mb=5)
    )
    seal, written = follow(replace(scenario, search=search, workload=replace(scenario.workload, trend=50)), script)[1]
    assert seal.members_of_islands() - written
    assert not list(lacks_of(seal, written))
    assert not taking._Fetch(seal, written)._wanted
    written -= seal.members_of_islands().difference(seal.entries())
    assert "members of islands have no intact copy" in next(lacks_of(seal, written))
