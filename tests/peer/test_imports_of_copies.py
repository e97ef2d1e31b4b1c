"""The ring owes the copies of a lost old folder, whatever becomes of the peers that found them."""

import asyncio

import pytest

from evoring.model.search import Fork
from evoring.peer.membership import peerset
from evoring.peer.quorum.imports import Imports
from evoring.proving.faults import Leave, Retire
from evoring.results.fork.importer import _Importer
from evoring.results.fork.results import OldResults
from tests.peer.test_imports import follow, fork, hide, obstacles
from tests.peer.test_recover import insist
from tests.peer.watched import events


@pytest.mark.parametrize("is_gone", [False, True])
def test_others_import_the_copies_that_departed_peers_had_found(is_gone, monkeypatch):
    read, take = OldResults.read, _Importer._import

    async def never_end_a_copy(importer, part):
        if part.copy_of is not None and importer._intake.peer < 2:
            await asyncio.Event().wait()
        await take(importer, part)

    async def script(stage, machines):
        await asyncio.sleep(25)
        if is_gone:
            await insist(machines[2], "configure", {"fork.without": [2]})
        await asyncio.sleep(10)
        assert not await obstacles(machines[2])

    monkeypatch.setattr(_Importer, "_import", never_end_a_copy)
    if is_gone:
        hide(monkeypatch, {(place, 2) for place in range(5)})
    else:
        monkeypatch.setattr(OldResults, "read", lambda old, id: read(old, id) if 2 in old.copies else None)
    faults = Leave(at_s=5, victims=(0, 1)), Retire(at_s=12, victims=(0, 1))
    run = follow(fork(5, 3, *faults, duration_s=45), script)
    copies = [each for each in events(run, "import_read") if each.fields["copy_of"] == 2]
    assert copies and all(each.fields["kept"] for each in copies)
    assert copies[0].time < min(each.time for each in events(run, "finished"))


def test_a_folder_with_a_needed_copy_is_owed_until_one_is_imported_or_it_is_given_up():
    def ids(*peers):
        return peerset.pack(peerset.of(peers))

    old = Fork("old", 3)
    held = Imports(seen=ids(0, 1, 2), read=ids(0, 1)).merge(Imports(copies=((0, 1), (0, 2), (1, 2))))
    assert list(held.owed(old)) == [2] and held.copies == ((0, 2), (1, 2))
    assert not held.merge(Imports(read=ids(2))).is_open(old)
    damaged = held.merge(Imports(read=ids(2), damaged=ids(2)))
    assert list(damaged.owed(old)) == [0, 1]
    assert not damaged.merge(Imports(copied=ids(2))).is_open(old)
    assert not damaged.is_open(Fork("old", 3, without=(0, 1)))
