"""The promises of the Disk port, for the real disk and the simulated one alike."""

import asyncio
import contextlib
import subprocess
import sys
import threading
import time
from random import Random

import pytest
import uvloop

from evoring.host.database import Hooks
from evoring.peer.ports import DiskError
from evoring.peer.storage.store import Store
from evoring.proving.sim.disk import Disk, Health, Medium
from tests.host.fixtures.disk import a_disk, create, put, rows, salvage
from tests.host.support import on_uvloop
from tests.proving.sim.fixtures.ports import World


def on_the_real_disk(script, folder):
    may_commit = threading.Event()
    may_commit.set()

    @contextlib.contextmanager
    def slow_syncs():
        may_commit.clear()
        yield
        may_commit.set()

    async def main():
        async with a_disk(folder, hooks=Hooks(sign=lambda _: may_commit.wait(20))) as disk:
            await script(disk, slow_syncs)

    uvloop.run(main())


def on_the_simulated_disk(script, folder):
    world, health = World(), Health(sync_s=0.001)

    @contextlib.contextmanager
    def slow_syncs():
        health.sync_s = 12
        yield
        health.sync_s = 0.001

    task = world.loop.create_task(script(Disk(Medium(), health, world.loop, Random(1)), slow_syncs))
    world.run(100)
    task.result()


def for_both_disks(script):
    @pytest.mark.parametrize("run", [on_the_real_disk, on_the_simulated_disk])
    def test(run, tmp_path):
        run(script, tmp_path)

    return test


@for_both_disks
async def test_a_read_neither_waits_for_a_sync_nor_sees_its_writes(disk, slow_syncs):
    await asyncio.gather(disk.write(create), disk.write(put(1)))
    with slow_syncs():
        syncing = disk.write(put(2, 5_000_000))  # more than SQLite's cache, so it is in the log already
        await asyncio.sleep(0.1)
        disk.note(b"noted", False)
        assert await disk.read(rows) == [1] and not syncing.done()
    await syncing
    assert (await disk.read(rows), await disk.last_note()) == ([1, 2], b"noted")


@for_both_disks
async def test_a_read_sees_every_write_that_has_ended(disk, slow_syncs):
    await disk.write(create)
    for number in range(50):
        disk.read(rows)
        await disk.write(put(number))
        assert (await disk.read(rows))[-1] == number


@for_both_disks
async def test_a_flush_hurries_a_patient_write_and_a_read_does_not(disk, slow_syncs):
    await disk.write(create)
    disk.write(put(1), commit_delay_s=600).cancel()
    assert await disk.read(rows) == []
    await disk.flush()
    assert await disk.read(rows) == [1]


@for_both_disks
async def test_a_cursor_that_is_left_half_read_hides_no_later_write(disk, slow_syncs):
    await asyncio.gather(disk.write(create), disk.write(put(1)), disk.write(put(2)))
    cursor = await disk.read(lambda connection: connection.execute("SELECT n FROM t"))
    await disk.write(put(3))
    assert await disk.read(rows) == [1, 2, 3]
    del cursor


@for_both_disks
async def test_reads_follow_a_rebuild_which_follows_the_writes_before_it(disk, slow_syncs):
    await disk.write(create)
    assert await disk.read(rows) == []
    disk.write(put(1), commit_delay_s=600)
    await disk.rebuild(salvage)
    assert await disk.read(rows) == [1, 1000]


@for_both_disks
async def test_an_incarnation_loads_what_the_one_before_it_was_still_writing(disk, slow_syncs):
    before, after = Store(disk, print), Store(disk, print)
    await before.open()
    writing = asyncio.create_task(before.put("vote", 7, commit_delay_s=600))
    await asyncio.sleep(0.01)
    writing.cancel()
    await after.open()
    assert await after.get("vote", int) == 7


@on_uvloop
async def test_one_read_has_one_view_and_cannot_write(tmp_path):
    has_begun, has_committed = threading.Event(), threading.Event()
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        read = disk.read(lambda each: (rows(each), has_begun.set(), has_committed.wait(20), rows(each)))
        await asyncio.to_thread(has_begun.wait)
        await disk.write(put(1))
        has_committed.set()
        assert await read == ([], None, True, [])
        with pytest.raises(DiskError, match="readonly"):
            await disk.read(put(2))


@on_uvloop
async def test_reads_that_never_pause_do_not_let_the_log_grow_without_bound(tmp_path):
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        is_over, sizes = threading.Event(), []
        for _ in range(1000):
            disk.read(lambda each: is_over.is_set() or (each.execute("SELECT 1 FROM t").fetchall(), time.sleep(0.2)))
        for _ in range(8):
            await disk.write(lambda each: each.execute("REPLACE INTO t VALUES (1, randomblob(8000000))").rowcount)
            sizes.append((tmp_path / "peer.db-wal").stat().st_size)
        is_over.set()
    assert max(sizes) < 30_000_000


@pytest.mark.parametrize("after", ["a start", "a rebuild", "a deletion"])
@on_uvloop
async def test_two_connections_keep_other_processes_out_and_map_no_file(tmp_path, after):
    (folder := tmp_path / "odd ?name#%20").mkdir()
    async with a_disk(folder) as disk:
        await disk.write(create)
        if after == "a rebuild":
            await disk.rebuild(lambda old, new: create(new))
        elif after == "a deletion":
            (folder / "peer.db").unlink()
        await disk.write(put(1))
        await disk.write(put(2))
        assert await disk.read(rows) == [1, 2]
        intruder = "import sqlite3; sqlite3.connect('peer.db', timeout=0).execute('SELECT * FROM t')"
        assert b"is locked" in subprocess.run([sys.executable, "-c", intruder], cwd=folder, capture_output=True).stderr
        assert sorted(path.name for path in folder.iterdir()) == ["peer.db", "peer.db-wal"]
