"""Once a slow disk has many syncs of bundles under way, further bundles are synced in groups."""

import asyncio
import errno
import os
import stat
import threading

import pytest

from evoring.host.bundles import group_commit, shelf
from evoring.peer.ports import DiskError
from evoring.system.bundles.format import SYNCING, path_of
from tests.host.fixtures.bundles import WEIGHTS, kept, store
from tests.host.support import on_uvloop, until


@pytest.fixture
def no_sync_is_free(monkeypatch):
    monkeypatch.setattr(shelf, "_syncs", threading.Semaphore(0))


@on_uvloop
async def test_any_number_of_bundles_take_two_syncs_and_wait_on_one_thread(tmp_path, monkeypatch, no_sync_is_free):
    def sync(path):
        begun.append(path)
        may_end[len(begun) > 3].wait()

    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundles = [await kept(one, WEIGHTS[:size]) for size in range(100, 160)]
        begun, may_end, fetches, threads = [], (threading.Event(), threading.Event()), [], threading.active_count()
        monkeypatch.setattr(group_commit, "sync", sync)
        for bundle in bundles:
            arrived = asyncio.Event()
            fetches.append(asyncio.create_task(other.fetch(bundle, one.address, lambda _: None, arrived.set)))
            await arrived.wait()
            await until(lambda: len(begun) == 3)
        await until(lambda: threading.active_count() <= threads + 3)
        may_end[0].set()
        await until(lambda: len(begun) == 3 + 59 + 2)
        assert not any(other.has(each.name) for each in bundles[1:])
        may_end[1].set()
        assert all(await asyncio.gather(*fetches))
        files = {path_of(other.folder, each.name, SYNCING) for each in bundles[1:]}  # names that a start reads
        assert sorted(begun[3:]) == sorted({other.folder.parent, other.folder, *files})
        assert all([await other.verify(each) for each in bundles])


def test_a_group_of_any_size_has_a_bounded_number_of_threads(tmp_path, monkeypatch):
    def sync(path):
        threads.append(threading.current_thread())
        if len(threads) <= 5:
            together.wait()

    def count(thread, start=threading.Thread.start):
        started.append(thread)
        start(thread)

    threads, started, together = [], [], threading.Barrier(5, timeout=60)
    for path in (paths := [tmp_path / f"{number}{SYNCING}" for number in range(100)]):
        path.touch()
    monkeypatch.setattr(group_commit, "THREADS", 4)
    monkeypatch.setattr(group_commit, "sync", sync)
    monkeypatch.setattr(threading.Thread, "start", count)
    assert group_commit.GroupCommit(tmp_path).settle(paths).result(60)
    assert len(threads) == 100 + 2 and len(started) == len(set(threads)) == 4 + 1


@on_uvloop
async def test_a_failed_sync_in_a_group_is_not_made_good_by_the_next(tmp_path, monkeypatch, no_sync_is_free):
    """Only the file's own `fsync` reports the failure, as on an overlay."""

    def fail(descriptor):
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise OSError(errno.EIO, "Input/output error")

    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        contents = await one.contents([await kept(one, WEIGHTS[:size]) for size in range(100, 110)])
        with monkeypatch.context() as patch, pytest.raises(DiskError):
            patch.setattr(os, "fsync", fail)
            await other.keep(contents)
        assert await other.names() == {}
        await other.keep(contents)
        assert all(other.has(each.name) for each in contents)
