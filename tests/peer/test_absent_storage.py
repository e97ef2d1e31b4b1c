"""Storage that hangs or is out of reach for a while."""

import asyncio
import os
import threading

import pytest

from evoring.host.history import files
from evoring.host.history.files import Files
from evoring.peer.waiting import within
from evoring.proving.faults import Kill, Partition, PowerLoss, Stop
from tests.host.support import on_uvloop
from tests.host.test_bundles import kept, store
from tests.host.test_history import add, read, session
from tests.peer.test_bundles import heavy
from tests.peer.test_configure import follow
from tests.peer.test_narrow_uplinks import narrow
from tests.peer.test_passing_errors import members
from tests.peer.watched import evolving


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

    assert 50 in session(tmp_path, work).values()


@pytest.mark.parametrize("call", ["write", "fstat"])
def test_a_copy_that_is_made_while_the_disk_hangs_has_every_row_and_doubles_none(tmp_path, monkeypatch, call):
    is_over, plain, own, copy = threading.Event(), getattr(os, call), tmp_path / "own", tmp_path / "copy"

    def hanging(*arguments):
        assert threading.current_thread().name != "history" or is_over.wait(60)
        return plain(*arguments)

    async def work(log):
        holder = Files(copy, 1e9)
        add(log, range(1, 11))
        await log.sizes()
        monkeypatch.setattr(os, call, hanging)
        try:
            async with asyncio.timeout(30):
                for first in (11, 511):
                    add(log, range(first, first + 500))
                    await log.set_aside()
                    for name, size in (await log.sizes()).items():
                        if (held := holder.keep(name, 0, b"")) < size:
                            holder.keep(name, held, (await log.find(name, held))[name])
        finally:
            is_over.set()

    monkeypatch.setattr(files, "SEGMENT_BYTES", 5000)
    session(own, work)
    assert len(list(copy.iterdir())) == 2
    for folders in ([copy], [own], [own, copy]):
        assert [row.number for row in read(folders, {0: 1010})[0]] == list(range(1, 1011))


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
    assert not follow(heavy(duration_s=120, faults=faults), script)[1]


@on_uvloop
async def test_weights_whose_folder_is_away_at_the_start_are_not_taken_for_lost(tmp_path):
    async with store(tmp_path) as port:
        bundle = await kept(port)
    port.folder.rename(tmp_path / "away")
    async with store(tmp_path) as port:
        assert not await port.verify(bundle)
        assert port.is_unsure(bundle.name)
        (tmp_path / "away").rename(port.folder)
        assert await port.verify(bundle)


@on_uvloop
async def test_weights_behind_a_bare_mount_point_count_as_lost_only_in_the_end(tmp_path, monkeypatch):
    async with store(tmp_path) as port:
        assert not port.is_unsure(bytes(32))
        bundle = await kept(port)
    port.folder.rename(tmp_path / "away")
    port.folder.mkdir()
    async with store(tmp_path) as port:
        assert not await port.names() and port.is_unsure(bundle.name)
        monkeypatch.setattr("evoring.host.bundles.port.UNSURE_S", 0)
        assert not await port.names() and not port.is_unsure(bundle.name)
