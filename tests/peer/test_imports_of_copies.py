"""The ring owes the copies of a lost old folder, whatever becomes of the peers that found them."""

import asyncio

import pytest

from evoring.proving.faults import Leave, Retire
from evoring.results.fork.reading import Reader
from tests.peer.fixtures.imports import damage_folder, follow, fork, hide, members_of, obstacles, on_the_islands
from tests.peer.fixtures.recover import insist


@pytest.mark.parametrize("is_gone", [False, True])
def test_others_import_the_copies_that_departed_peers_had_found(is_gone, monkeypatch):
    take = Reader._take

    async def never_take_a_copy(reader, part, item):
        if any(owner != part.id for owner, _ in item.homes) and reader._intake.peer < 2:
            await asyncio.Event().wait()
        return await take(reader, part, item)

    async def script(stage, machines):
        await asyncio.sleep(25)
        if is_gone:
            await insist(machines[2], "configure", {"fork.without": [2]})
        await asyncio.sleep(10)
        assert not await obstacles(machines[2])
        assert (await insist(machines[2], "status")).state == "finished"
        assert members_of(stage, 2, holders=(0, 1)) <= on_the_islands(machines[2:])

    monkeypatch.setattr(Reader, "_take", never_take_a_copy)
    if is_gone:
        hide(monkeypatch, {(place, 2) for place in range(5)})
    else:
        damage_folder(monkeypatch, 2)
    faults = Leave(at_s=5, victims=(0, 1)), Retire(at_s=12, victims=(0, 1))
    follow(fork(5, 3, *faults, duration_s=45), script)
