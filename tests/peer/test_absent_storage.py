"""Storage that hangs or is out of reach for a while."""

import asyncio
import os
import shutil
import threading

import pytest

from evoring.host.bundles import shelf
from evoring.host.history import files
from evoring.host.history.files import Files
from evoring.peer.ports import DiskError
from evoring.peer.waiting import within
from evoring.proving.faults import Drain, FullDisk, Join, Kill, Partition, PowerLoss, Stop, UnreadableDisk
from evoring.proving.sim import simulate
from evoring.proving.sim.bundles import Bundles
from tests.host.fixtures.bundles import kept, store
from tests.host.fixtures.history import add, read, session
from tests.host.support import on_uvloop
from tests.peer.fixtures.bundles import heavy
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.passing_errors import members
from tests.peer.watched import events, evolving, watch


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


@pytest.fixture
def volume(tmp_path, monkeypatch):
    """A folder passes for a mount point while it has `lost+found`. The volume has had weights, and is unmounted."""
    monkeypatch.setattr(shelf, "_mount_point_of", lambda folder: b"/v/" if (folder / "lost+found").exists() else b"/")
    (tmp_path / "bundles/lost+found").mkdir(parents=True)

    @on_uvloop
    async def use():
        async with store(tmp_path) as port:
            await kept(port)

    use()
    (tmp_path / "bundles").rename(tmp_path / "volume")
    (tmp_path / "bundles").mkdir()
    return tmp_path / "volume"


def test_a_mount_point_is_told_from_a_folder(tmp_path):
    (tmp_path / "link").symlink_to("/proc/self")
    assert shelf._mount_point_of(tmp_path / "link") == b"/proc/" != shelf._mount_point_of(tmp_path)


@on_uvloop
async def test_nothing_is_kept_where_a_volume_that_is_mounted_late_would_hide_it(tmp_path, volume):
    async with store(tmp_path) as port:
        with pytest.raises(DiskError, match=r"mount it, or delete .*bundles\.volume"):
            await kept(port, b"early")
        port.folder.rename(tmp_path / "hidden")
        volume.rename(port.folder)
        await kept(port, b"late")
        assert len(await port.names()) == 2


@on_uvloop
async def test_a_volume_can_be_given_up(tmp_path, volume):
    (tmp_path / "bundles.volume").unlink()
    async with store(tmp_path) as port:
        await kept(port, b"new")


@on_uvloop
async def test_a_copy_of_a_volume_in_a_plain_folder_needs_no_mount(tmp_path, volume):
    (volume / "lost+found").rmdir()
    shutil.copytree(volume, tmp_path / "copy/bundles")
    shutil.copy(tmp_path / "bundles.volume", tmp_path / "copy")
    async with store(tmp_path / "copy") as port:
        await kept(port, b"new")
    assert not (tmp_path / "copy/bundles.volume").exists()


@on_uvloop
async def test_old_files_under_a_mount_point_do_not_pass_for_the_volume(tmp_path, volume):
    shutil.copytree(volume, tmp_path / "bundles", ignore=shutil.ignore_patterns("lost+found"), dirs_exist_ok=True)
    async with store(tmp_path) as port:
        with pytest.raises(DiskError, match="lacks its volume"):
            await kept(port, b"early")
        assert port.is_unsure(bytes(32))


def test_a_wait_for_the_history_that_is_cancelled_as_it_ends_stays_cancelled(tmp_path, monkeypatch):
    async def work(log):
        await log.sizes()
        read = asyncio.get_running_loop().create_future()
        with monkeypatch.context() as patch:
            patch.setattr(log, "_on_the_thread", lambda _: read)
            waiter = asyncio.create_task(log.sizes())
            await asyncio.sleep(0)
        read.set_result(None)
        waiter.cancel()
        await asyncio.wait([waiter])
        return waiter.cancelled()

    assert session(tmp_path, work)


@on_uvloop
async def test_a_volume_that_comes_back_as_another_device_is_used_again(tmp_path, volume):
    volume.rename(tmp_path / "bundles")
    async with store(tmp_path) as port:
        port.folder.rename(volume)
        port.folder.mkdir()
        with pytest.raises(DiskError):
            await kept(port, b"away")
        port.folder.rename(tmp_path / "hidden")
        shutil.copytree(volume, port.folder)
        await kept(port, b"back")


def test_a_drained_peer_names_the_weights_that_were_away(monkeypatch):
    monkeypatch.setattr(Bundles, "is_unsure", lambda *_: False)  # as after two minutes
    has = Bundles.has
    monkeypatch.setattr(Bundles, "has", lambda port, name: has(port, name) and not port._are("absent"))
    away = UnreadableDisk(at_s=15, for_s=45, victims=(0,), share=0, bundles="absent")
    run = simulate(heavy(duration_s=60, faults=(away, Drain(at_s=40, victims=(0,)))))
    assert not run.errors and events(run, "left")
    assert [each.fields["files"].startswith("the weights of") for each in events(run, "left_behind")] == [True]


def test_a_drained_peer_takes_no_unreadable_weights_of_others_for_a_copy(monkeypatch):
    is_unsure = Bundles.is_unsure
    monkeypatch.setattr(Bundles, "is_unsure", lambda port, name: port._socket.peer != 0 and is_unsure(port, name))
    away = UnreadableDisk(at_s=20, for_s=60, victims=(0, 1, 2), share=0, bundles="absent")
    faults = Stop(at_s=10), away, Join(at_s=30, victims=(3, 4, 5)), Drain(at_s=45, victims=(0,))
    run = simulate(heavy(3, duration_s=120, spare=3, faults=faults))
    assert events(run, "left")[0].time > 80
    assert run.passed, run.failure


def test_a_drained_peer_stays_while_the_last_copy_of_an_entry_may_be_on_its_volume(monkeypatch):
    monkeypatch.setattr(Bundles, "is_unsure", lambda *_: False)
    old = 0, 1, 2
    away = UnreadableDisk(at_s=20, for_s=60, victims=old, share=0, bundles="absent")
    faults = Stop(at_s=10), away, Join(at_s=30, victims=(3, 4, 5)), Drain(at_s=45, victims=old)
    run = simulate(heavy(3, duration_s=120, spare=3, faults=faults))
    assert len(left := events(run, "left")) == 3 and left[0].time > 80
    breaches = [each.message for verdict in run.report.verdicts for each in verdict.breaches]
    assert not run.errors and not breaches


def test_entries_that_are_back_are_not_counted_as_lost_while_their_owners_disks_fail(monkeypatch):
    def look(stage, machines):
        counts[round(stage.now())] = max([len(node.catalogue.lost) for node in evolving(machines).values()], default=0)

    monkeypatch.setattr(Bundles, "is_unsure", lambda *_: False)
    away = [
        UnreadableDisk(at_s=20, for_s=110 if peer else 40, victims=(peer,), share=0, bundles="absent")
        for peer in range(3)
    ]
    full, counts = FullDisk(at_s=20, for_s=110, victims=(1, 2)), {}
    faults = Stop(at_s=10), *away, full
    watch(heavy(3, duration_s=130, faults=faults), look, must_pass=False)
    assert counts[55] > 0 == counts[100]


@on_uvloop
async def test_a_file_is_gone_only_if_its_volume_is_there(tmp_path, volume):
    async with store(tmp_path) as port:
        assert not await port.is_gone(bytes(32))
        port.folder.rmdir()
        volume.rename(port.folder)
        assert await port.is_gone(bytes(32)) and not await port.is_gone(*await port.names())
