"""The readers of a disk find a result that was set aside, and choose between tied results as the peers do."""

import asyncio
import sqlite3
from contextlib import closing, nullcontext
from unittest.mock import AsyncMock, MagicMock

import pytest

from evoring import Result
from evoring.model.candidate import structure_id
from evoring.model.elites import order_of
from evoring.model.record import seal
from evoring.model.search import Fork
from evoring.peer.storage import archive
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.salvage import salvage
from evoring.results.backup.folder import Backup
from evoring.results.collect import one_of_seal
from evoring.results.fork.part import Part
from evoring.results.fork.reading import Reader
from evoring.results.held import candidates_of
from evoring.results.seal.folders import Folders
from evoring.system.bundles.format import BUNDLES, DRAFT, path_of
from evoring.system.bundles.packing import pack_weights
from tests.results.fixtures.backup import back_up, read
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.incomplete import disk

ID = structure_id(1)
WORSE = seal(ID, b"1", (), Result(1.0, b"worse"))


@pytest.fixture
def ring(tmp_path):
    run, data = hill_ring(tmp_path, [[]]), tmp_path / "ring/peer-0"
    better = seal(ID, b"1", (), Result(2.0), bundle=pack_weights(data / BUNDLES, bytes(300_000)))
    with disk(tmp_path) as connection:
        archive.put(connection, better, 1.0, Retention.ARCHIVED)
        archive.set_aside(connection, {ID: better.bundle})
        archive.put(connection, WORSE, 1.0, Retention.ARCHIVED)
    return run, data, better


def test_a_backup_and_a_salvage_keep_it(tmp_path, ring):
    run, data, better = ring
    back_up(run, tmp_path)
    assert [each.fitness for each in read(run, tmp_path).candidates] == [2.0]
    assert all(candidates_of([data], [(ID.hex(), 2.0)]))
    with disk(tmp_path) as old, closing(sqlite3.connect("")) as new:
        salvage(old, new)
        assert archive.aside(new) == [(better, Retention.ARCHIVED)]


def test_without_its_weights_readers_say_so_and_take_the_other(tmp_path, ring):
    run, data, better = ring
    path_of(data / BUNDLES, better.bundle.name, DRAFT).unlink()
    back_up(run, tmp_path)
    assert "fitness 2.0" in Backup.open(tmp_path / "backup").contents.lacks[0]
    intake = MagicMock(add=AsyncMock(return_value="added"), without_weights=set())
    intake.with_bundles = lambda records, _: nullcontext([each for each in records if not each.bundle])
    reader = Reader(MagicMock(call=AsyncMock(side_effect=lambda work: work())), intake, MagicMock())
    with Folders(run, [data]) as source:
        one = one_of_seal(source, ID.hex())
        assert one.candidates[0].weights == b"worse" and "fitness 2.0" in one.notes[0]
        part = Part(source, Fork(), 0, source.merge)
        asyncio.run(reader._take(part, *part.items))
    assert intake.add.call_args.args[0] == WORSE and intake.without_weights == {(2.0, ID)}


def test_ties_go_by_the_one_order(tmp_path):
    tied = sorted((seal(ID, b"1", (), Result(1.0, each)) for each in (b"a", b"b")), key=lambda each: order_of(each, 1))
    run, folders = hill_ring(tmp_path, [[], []]), [tmp_path / f"ring/peer-{peer}" for peer in range(2)]
    for peer, record in enumerate(tied):
        with disk(tmp_path, peer) as connection:
            archive.put(connection, record, 1.0, Retention.ARCHIVED)
    with Folders(run, folders) as source:
        part = Part(source, Fork(), 0, source.merge)
        assert part.read(*part.items) == tied[1]
    assert list(candidates_of(folders, [(ID.hex(), 1.0)])) == [tied[1].candidate()]
