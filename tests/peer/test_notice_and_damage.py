"""A peer that has notice while its database is damaged leaves once it can, or says that it is still a member."""

import asyncio

import pytest

from evoring.model.search import IslandSettings
from evoring.peer.ports import DiskError
from evoring.proving.faults import Terminate
from evoring.proving.sim.disk import Disk
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize(("has_room_at_s", "event"), [(22, "left"), (45, "not_left")])
def test_notice_during_a_rebuild_that_waits_for_room(monkeypatch, has_room_at_s, event):
    rebuild = Disk.rebuild

    async def once_there_is_room(disk, salvage):
        if asyncio.get_running_loop().clock.now < has_room_at_s:
            raise DiskError("no space left")
        await rebuild(disk, salvage)

    def look(stage, machines):
        if 12 < stage.now() < 13.5 and (node := evolving(machines).get(1)):
            node.ctx.store.damaged.set()

    monkeypatch.setattr(Disk, "rebuild", once_there_is_room)
    faults = (Terminate(at_s=12, for_s=40, victims=(1,), leave_within_s=20),)
    run = watch(calm(5, IslandSettings(count=1, population=5), duration_s=60, faults=faults), look, must_pass=False)
    assert [each.event for each in (*events(run, "left"), *events(run, "not_left"))] == [event]
