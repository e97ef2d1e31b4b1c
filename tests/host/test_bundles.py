"""The real Bundles port, on sockets and files."""

import asyncio
import errno
import os
import random
import shutil
import threading

import pytest

from evoring.host.bundles import group_commit, shelf, transfer
from evoring.peer.ports import DiskError
from evoring.system.bundles import format
from evoring.system.bundles.format import CHUNK_BYTES, DRAFT, SYNCING, path_of
from evoring.system.bundles.packing import pack_weights, read_weights
from tests.host.fixtures.bundles import WEIGHTS, flip, kept, store
from tests.host.fixtures.large_payloads import lose, node_without_tcp
from tests.host.support import on_uvloop, until


def content(port, bundle):
    with path_of(port.folder, bundle.name).open("rb") as file:
        return read_weights(file, bundle)


def ignore(count):
    pass


@on_uvloop
async def test_a_fetched_bundle_is_synced_before_it_is_named_and_outlasts_the_process(tmp_path, monkeypatch):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle, counts, synced = await kept(one), [], []
        monkeypatch.setattr(group_commit, "sync", lambda path: synced.append((path, os.listdir(other.folder))))
        assert await other.fetch(bundle, one.address, counts.append)
        assert len(WEIGHTS) < sum(counts) < len(WEIGHTS) + 1000
        syncing = path_of(other.folder, bundle.name, SYNCING)
        assert sorted(synced) == [(path, [syncing.name]) for path in (other.folder.parent, other.folder, syncing)]
    async with store(tmp_path / "b") as again:
        assert again.has(bundle.name) and (content(again, bundle) == WEIGHTS) is True


@on_uvloop
async def test_no_sync_of_a_bundle_waits_for_another_even_on_a_new_disk(tmp_path, monkeypatch):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        for bundle, syncs in ((await kept(one, WEIGHTS[:100]), 3), (await kept(one, WEIGHTS[:101]), 2)):
            together, places = threading.Barrier(syncs, timeout=60), []
            monkeypatch.setattr(os, "fsync", lambda _, each=together, seen=places: seen.append(each.wait()))
            assert await asyncio.wait_for(other.fetch(bundle, one.address, ignore), 60)
            assert sorted(places) == list(range(syncs))


@pytest.mark.parametrize("is_mounted_late", [False, True])
@on_uvloop
async def test_a_bundle_outlasts_a_power_cut_that_undoes_its_last_rename(tmp_path, is_mounted_late):
    async with store(tmp_path) as port:
        sound, *torn = bundles = [await kept(port) for _ in range(3)]
    flip(path_of(port.folder, torn[0].name))
    os.truncate(path_of(port.folder, torn[1].name), 0)
    for each in bundles:
        path_of(port.folder, each.name).rename(path_of(port.folder, each.name, SYNCING))
    with format.open_any(port.folder, sound.name) as file:
        assert (read_weights(file, sound) == WEIGHTS) is True
    if is_mounted_late:
        port.folder.rename(tmp_path / "away")
    async with store(tmp_path) as port:
        assert [port.has(each.name) for each in bundles] == [not is_mounted_late, False, False]
        if is_mounted_late:
            (tmp_path / "away").rename(port.folder)
        assert [await port.verify(each) for each in bundles] == [True, False, False]


@on_uvloop
async def test_a_fetch_goes_on_from_the_first_wrong_chunk(tmp_path):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle, counts = await kept(one), []
        await other.fetch(bundle, one.address, ignore)
        flip(path_of(other.folder, bundle.name))
        assert not await other.verify(bundle) and other.lost == [bundle.name]
        assert await other.fetch(bundle, one.address, counts.append)
        assert sum(counts) < CHUNK_BYTES + 1000 and (content(other, bundle) == WEIGHTS) is True


@pytest.mark.parametrize("harm", [flip, lambda path: flip(path, 9), os.unlink, lambda path: os.truncate(path, 2000)])
@on_uvloop
async def test_a_source_learns_of_its_damage_from_whoever_fetches(tmp_path, harm):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle = await kept(one)
        harm(path_of(one.folder, bundle.name))
        assert not await other.fetch(bundle, one.address, ignore)
        await until(lambda: one.lost == [bundle.name])
        assert not one.has(bundle.name) and not await other.fetch(bundle, one.address, ignore)
        await until(lambda: not [each for each in threading.enumerate() if each.name.startswith("bundle")])


@on_uvloop
async def test_a_fetch_ends_without_tcp_and_with_two_in_five_datagrams_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(transfer, "STALLED_S", 0.1)
    async with store(tmp_path / "a", node_without_tcp) as one, store(tmp_path / "b", node_without_tcp) as other:
        lose(one.network, 0.4, random.Random(0)), lose(other.network, 0.4, random.Random(1))
        bundle = await kept(one, WEIGHTS[:500_000])
        assert await other.fetch(bundle, one.address, ignore)
        assert (content(other, bundle) == WEIGHTS[:500_000]) is True


@on_uvloop
async def test_only_drafts_of_earlier_processes_are_listed_and_a_torn_one_is_refused(tmp_path):
    folder = tmp_path / "bundles"
    sound, torn = pack_weights(folder, WEIGHTS), pack_weights(folder, WEIGHTS)
    flip(path_of(folder, torn.name, DRAFT))
    (stray := folder / "00.writing").write_bytes(b"of a worker that was killed")
    async with store(tmp_path) as port:
        fresh = pack_weights(folder, WEIGHTS)
        assert (await port.names()).keys() == {sound.name, torn.name} and not stray.exists()
        assert [await port.adopt(each) for each in (sound, torn, fresh)] == [True, False, True]
        port.discard(await port.names())
        await until(lambda: not os.listdir(folder))
        assert not await port.adopt(fresh) and port.lost == []


@pytest.mark.parametrize("has_lock", [False, True])
def test_a_survey_removes_an_old_unpacked_folder_whose_lock_a_power_cut_left_empty_or_missing(tmp_path, has_lock):
    for name in ("old", "new"):
        (tmp_path / f"{name}.unpacked" / "files").mkdir(parents=True)
        if has_lock:
            (tmp_path / f"{name}.unpacked" / "lock").touch()
    os.utime(tmp_path / "old.unpacked", (0, 0))
    shelf.Shelf(tmp_path).survey()
    assert os.listdir(tmp_path) == ["new.unpacked"]


def test_a_survey_spares_the_file_of_a_live_writer(tmp_path):
    def chunks():
        yield bytes(CHUNK_BYTES)
        shelf.Shelf(tmp_path).survey()

    assert path_of(tmp_path, format.write_draft(tmp_path, 0, CHUNK_BYTES, chunks()).name, DRAFT).exists()


@on_uvloop
async def test_a_discard_undoes_what_came_before_it_and_nothing_after(tmp_path, monkeypatch):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle, syncing, go = await kept(one), threading.Event(), threading.Event()
        monkeypatch.setattr(group_commit, "sync", lambda path: (syncing.set(), go.wait()))
        first = asyncio.create_task(other.fetch(bundle, one.address, ignore))
        await until(syncing.is_set)
        other.discard([bundle.name])
        go.set()
        assert not await first
        assert await other.fetch(bundle, one.address, ignore) and await other.verify(bundle)


@on_uvloop
async def test_a_failed_sync_is_not_made_good_by_a_second(tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    async with store(tmp_path) as port:
        bundle = pack_weights(port.folder, WEIGHTS)
        with monkeypatch.context() as patch, pytest.raises(DiskError):
            patch.setattr(os, "fsync", fail)
            await port.adopt(bundle)
        assert not await port.adopt(bundle)


@on_uvloop
async def test_a_full_disk_is_an_error_and_a_deleted_folder_a_loss(tmp_path, monkeypatch):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle = await kept(one)
        monkeypatch.setattr(format, "SPARE_BYTES", 2**60)
        with pytest.raises(DiskError, match="no room"):
            await other.fetch(bundle, one.address, ignore)
        shutil.rmtree(one.folder)
        assert await one.names() == {}
        await until(lambda: one.lost == [bundle.name])


@on_uvloop
async def test_small_bundles_are_checked_and_synced_together(tmp_path, monkeypatch):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        damaged, missing, *sound = some = [await kept(one, WEIGHTS[:size]) for size in range(100, 110)]
        flip(path_of(one.folder, damaged.name), 150)
        path_of(one.folder, missing.name).unlink()
        monkeypatch.setattr(group_commit, "sync", (synced := []).append)
        await other.keep(await one.contents(some))
        assert [each for each in some if other.has(each.name)] == sound and content(other, sound[0]) == WEIGHTS[:102]
        files = sorted(path_of(other.folder, each.name, SYNCING) for each in sound)
        assert sorted(synced) == [other.folder.parent, other.folder, *files]


@on_uvloop
async def test_a_bundle_arrives_though_a_firewall_rejects_every_connection(tmp_path):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        other.network.dial_stream = lambda address, within_s, take: take(ConnectionRefusedError())
        bundle = await kept(one, WEIGHTS[:500_000])
        assert await other.fetch(bundle, one.address, ignore) or await other.fetch(bundle, one.address, ignore)
        assert (content(other, bundle) == WEIGHTS[:500_000]) is True


@on_uvloop
async def test_nothing_counts_as_kept_that_is_written_in_the_place_of_a_folder_that_is_away(tmp_path):
    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundle, _ = await kept(one), await kept(other, WEIGHTS[1:])
        other.folder.rename(tmp_path / "unmounted")
        with pytest.raises(DiskError, match="unmounted"):
            await other.fetch(bundle, one.address, ignore)
        with pytest.raises(DiskError, match="unmounted"):
            await other.adopt(pack_weights(other.folder, WEIGHTS[2:]))


@on_uvloop
async def test_a_limit_on_threads_fails_no_more_than_one_call(tmp_path, monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    async with store(tmp_path) as port:
        bundle = pack_weights(port.folder, WEIGHTS)
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", refuse)
            assert shelf.Shelf(port.folder).keep({bytes([n]) * 32: b"small" for n in range(3)})
            with pytest.raises(DiskError):
                await port.adopt(bundle)
        assert await port.adopt(bundle)


@on_uvloop
async def test_room_is_measured_on_the_volume_that_has_the_bundles(tmp_path, monkeypatch):
    usage, free = shutil.disk_usage(tmp_path), {tmp_path: 1, tmp_path / "bundles": 10**12}
    async with store(tmp_path) as port:
        await kept(port)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=free[path]))
        assert await port.free_bytes() == 10**12
