"""Storage that hangs or is out of reach for a while."""

import asyncio
import os
import threading

from evoring.peer.waiting import within
from evoring.proving.faults import Kill, Partition, PowerLoss, Stop
from tests.host.support import on_uvloop
from tests.host.test_bundles import kept, store
from tests.host.test_history import add, session
from tests.known_issues.verdict import demand, known
from tests.peer.test_bundles import heavy
from tests.peer.test_configure import follow
from tests.peer.test_narrow_uplinks import narrow
from tests.peer.test_passing_errors import members
from tests.peer.watched import evolving


@known("the thread that hangs in a write is also the one that offers rows to their holders")
def test_rows_behind_a_hung_disk_are_offered_for_copying(tmp_path, monkeypatch):
    is_over, write = threading.Event(), os.write

    async def work(log):
        with monkeypatch.context() as patch:
            patch.setattr(os, "write", lambda *arguments: is_over.wait(60) and write(*arguments))
            add(log, range(1, 51))
            await within(1, log.set_aside())
            offered = await within(1, log.sizes())
            is_over.set()
        assert 50 in (await log.sizes()).values()
        return offered or {}

    demand(50 in (offered := session(tmp_path, work)).values(), offered)


@known("a candidate that is set aside is only in its peer's memory")
def test_a_member_whose_weights_were_out_of_reach_returns_though_its_peer_has_restarted():
    async def script(stage, machines):
        await asyncio.sleep(19 - stage.now())
        narrow(machines, 0.5)
        await asyncio.sleep(9)
        owed = {each.ref for each in evolving(machines)[0].state.owed().values()} & members(machines)[0]
        await asyncio.sleep(55)
        assert owed and not owed & members(machines)[0]
        narrow(machines, 100)
        await asyncio.sleep(30)
        return owed - members(machines)[0]

    wiped, cut = PowerLoss(at_s=20, for_s=1, victims=(0,), disk="empty"), Partition(at_s=28, for_s=60, victims=(0,))
    faults = Stop(at_s=10), wiped, cut, Kill(at_s=85, for_s=1, victims=(0,))
    demand(not (missing := follow(heavy(duration_s=120, faults=faults), script)[1]), missing)


@known("a new process cannot tell a folder that is away from one that was deleted")
@on_uvloop
async def test_weights_whose_folder_is_away_at_the_start_are_not_taken_for_lost(tmp_path):
    async with store(tmp_path) as port:
        bundle = await kept(port)
    port.folder.rename(tmp_path / "away")
    async with store(tmp_path) as port:
        assert not await port.verify(bundle)
        demand(port.is_unsure(bundle.name), "they count as lost")
