"""A fork imports the copies of an old peer's islands if they are newer than its own folder."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from evoring.model.search import Fork
from evoring.peer.consensus.owed import Imports
from evoring.peer.membership import peerset
from evoring.proving.faults import FullDisk
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.old_run import OldFolders
from evoring.proving.sim.world import _World
from tests.peer.fixtures.imports import follow, fork, hide, members_of, obstacles
from tests.peer.fixtures.recover import insist
from tests.peer.watched import events, evolving, watch

LIVE = "00"  # the checker takes the name of a folder for its id


@pytest.mark.parametrize("is_shared", [True, False])
def test_the_copies_make_up_for_a_disk_that_was_full(is_shared, monkeypatch):
    members, islands = set(), {}

    def look(stage, machines):
        if stage.old:
            islands.update({id: node.state.islands for id, node in evolving(machines[4:]).items()})
            members.update(members or members_of(stage, 0, holders=(1, 2, 3)))

    async def fill_a_disk(world):
        await begin(world)
        if not world._stage.old:
            world._stage.loop.call_later(4, world._machines[0].health.faults.append, FullDisk(victims=(0,)))

    begin = _World._begin
    monkeypatch.setattr(_World, "_begin", fill_a_disk)
    hide(monkeypatch, set() if is_shared else set(itertools.permutations(range(4), 2)))
    watch(fork(4, 4), look)
    assert members and all(id in islands[0] for id in members)


def test_the_folder_that_an_id_moved_to_is_owed_in_whatever_order_the_folders_are_read():
    def read(id, name, *starts):
        members = 1, peerset.pack(peerset.of(range(3)))
        return Imports(members, read=peerset.pack(peerset.of([id])), starts=starts, folders=((id, name),))

    parts = read(0, 100, (1, (1, 1, 1, 101))), read(1, 101, (0, (1, 1, 1, 100))), read(2, 102, (0, (2, 2, 2, 200)))
    for order in itertools.permutations(parts):
        merged = order[0].merge(order[1]).merge(order[2])
        assert list(merged.owed(Fork("old", 3))) == [0]
        assert not merged.merge(read(0, 200)).is_open(Fork("old", 3))


@pytest.mark.parametrize("turns_up", [True, False])
def test_an_abandoned_folder_does_not_settle_its_id(turns_up, monkeypatch):
    images, begin, open = {}, _World._begin, OldFolders.open

    async def replace_a_machine(world):
        await begin(world)
        if not world._stage.old:
            world._stage.loop.call_later(3, move, *world._machines[:2])

    def move(machine, other):
        machine.take_down("kill")
        images["0"], machine.medium = machine.medium.image(), Medium()
        machine.launch([other.address], "empty")

    def look(source):
        folders = {source._place: str(source._place)}
        return folders | ({0: LIVE} if source._place == 0 and LIVE in images else {}), [source._place]

    def open_either(source, id):
        old = source._old if id else SimpleNamespace(images=[images.get(LIVE, images["0"])])
        return open(OldFolders(old, source._run, 0), id)

    async def script(stage, machines):
        await asyncio.sleep(15)
        assert "old peer 0" in (await obstacles(machines[1]))["not_imported"].message
        if turns_up:
            images[LIVE] = stage.old.images[0]
        else:
            await insist(machines[1], "configure", {"fork.without": [0]})
        await asyncio.sleep(30)
        assert (await insist(machines[1], "status")).state == "finished"

    monkeypatch.setattr(_World, "_begin", replace_a_machine)
    monkeypatch.setattr(OldFolders, "look", look)
    monkeypatch.setattr(OldFolders, "open", open_either)
    run = follow(fork(4, 4, duration_s=50), script)
    assert (LIVE in {each.fields["folder"] for each in events(run, "import_read")}) == turns_up
