"""Once a slow disk has many syncs of bundles under way, further bundles share theirs."""

import asyncio
import errno
import os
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
async def test_any_number_of_bundles_take_two_syncs_and_one_thread(tmp_path, monkeypatch, no_sync_is_free):
    def sync(folder, plain=group_commit.sync_file_system):
        if folder == other.folder:
            seen.append(os.listdir(folder))
            may_end.acquire()
        plain(folder)

    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        bundles = [await kept(one, WEIGHTS[:size]) for size in range(100, 160)]
        seen, may_end, fetches, threads = [], threading.Semaphore(0), [], threading.active_count()
        monkeypatch.setattr(group_commit, "sync_file_system", sync)
        for bundle in bundles:
            arrived = asyncio.Event()
            fetches.append(asyncio.create_task(other.fetch(bundle, one.address, lambda _: None, arrived.set)))
            await arrived.wait()
            await until(lambda: seen)
        await until(lambda: threading.active_count() <= threads + 1)
        may_end.release()
        await until(lambda: len(seen) == 2)
        assert not any(other.has(each.name) for each in bundles[1:])
        may_end.release()
        assert all(await asyncio.gather(*fetches)) and len(seen) == 2
        for each in bundles[1:]:  # it was synced under a name that a start reads, before it got its last
            assert path_of(other.folder, each.name, SYNCING).name in seen[1]
            assert await other.verify(each)


@on_uvloop
@pytest.mark.parametrize("failing", ["sync_file_system", "require_written"])
async def test_a_failed_shared_sync_is_not_made_good_by_the_next(tmp_path, monkeypatch, no_sync_is_free, failing):
    def fail(path):
        raise OSError(errno.EIO, "Input/output error")

    async with store(tmp_path / "a") as one, store(tmp_path / "b") as other:
        contents = await one.contents([await kept(one, WEIGHTS[:size]) for size in range(100, 110)])
        with monkeypatch.context() as patch, pytest.raises(DiskError):
            patch.setattr(group_commit, failing, fail)
            await other.keep(contents)
        assert await other.names() == {}
        await other.keep(contents)
        assert all(other.has(each.name) for each in contents)
