import asyncio
import contextlib
import errno
import os
import random
import shutil
import sqlite3
import threading

import pytest

from evoring.host import database as database_module
from evoring.host.database import Database
from evoring.host.witness import Note, Witness
from evoring.peer.ports import DiskDamaged, DiskError
from tests.host.fixtures.disk import a_disk, after_a_kill, create, files_limited_to, put, rows, salvage
from tests.host.support import on_uvloop, until


@on_uvloop
async def test_writes_are_synced_in_order_off_the_loop(tmp_path):
    async with a_disk(tmp_path) as disk:
        disk.write(create)
        disk.write(put(1), commit_delay_s=600).cancel()
        await disk.flush()
        assert await disk.read(rows) == [1]
        assert await disk.write(put(2)) == 2
        assert after_a_kill(tmp_path) == [1, 2]
        assert await disk.read(lambda _: threading.get_ident()) != threading.get_ident()
        settings = "SELECT * FROM pragma_journal_mode, pragma_synchronous"
        assert await disk.write(lambda connection: connection.execute(settings).fetchall()) == [("wal", 2)]
        disk.write(put(3), commit_delay_s=600)
    assert after_a_kill(tmp_path) == [1, 2, 3]


@on_uvloop
async def test_reads_between_writes_do_not_split_their_commit(tmp_path):
    statements = []
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        await disk.write(lambda connection: connection.set_trace_callback(statements.append))
        statements.clear()
        asked = [request for n in range(5) for request in (disk.read(rows), disk.write(put(n)))]
        seen = (await asyncio.gather(*asked))[::2]
        assert statements.count("COMMIT") == 1
        assert all(found in ([], list(range(5))) for found in seen)


@on_uvloop
async def test_patient_writes_share_a_commit(tmp_path):
    statements = []
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        await disk.write(lambda connection: connection.set_trace_callback(statements.append))
        statements.clear()
        patient = [disk.write(put(n), commit_delay_s=600) for n in range(5)]
        assert not (await asyncio.wait(patient, timeout=0.05))[0]
        assert await asyncio.gather(*patient, disk.write(put(5), commit_delay_s=0.01)) == list(range(6))
    assert statements.count("COMMIT") == 1


@pytest.mark.parametrize("position", range(3))
@on_uvloop
async def test_a_failing_work_is_undone_alone(tmp_path, position):
    def faulty(connection):
        put(99)(connection)
        raise KeyError("a bug")

    works = [put(1), put(2)]
    works.insert(position, faulty)
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        outcomes = await asyncio.gather(*map(disk.write, works), return_exceptions=True)
        assert isinstance(outcomes.pop(position), KeyError)
        assert outcomes == after_a_kill(tmp_path) == [1, 2]


@pytest.mark.parametrize("fails_in", ["statement", "commit"])
@on_uvloop
async def test_a_full_disk_acknowledges_exactly_what_it_wrote(tmp_path, fails_in):
    rng = random.Random(3)
    acknowledged = []
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        if fails_in == "statement":
            await disk.write(lambda connection: connection.execute("PRAGMA max_page_count = 40").fetchall())
        with files_limited_to(600_000) if fails_in == "commit" else contextlib.nullcontext():
            for batch in range(20):
                sizes = [10, 10, 10, 1_000_000]
                rng.shuffle(sizes)
                writes = [disk.write(put(4 * batch + n, size)) for n, size in enumerate(sizes)]
                outcomes = await asyncio.gather(*writes, return_exceptions=True)
                assert all(isinstance(outcome, int | DiskError) for outcome in outcomes)
                acknowledged += [outcome for outcome in outcomes if isinstance(outcome, int)]
        assert 50 <= len(acknowledged) <= 60, "small writes keep going down with the large one"
        assert await disk.read(rows) == after_a_kill(tmp_path) == acknowledged


@on_uvloop
async def test_a_disk_that_is_full_from_the_start_works_once_there_is_room(tmp_path):
    async with a_disk(tmp_path) as disk:
        with files_limited_to(0):
            outcomes = await asyncio.gather(disk.write(create), disk.write(put(1)), return_exceptions=True)
        assert [type(outcome) for outcome in outcomes] == [DiskError, DiskError]
        await asyncio.gather(disk.write(create), disk.write(put(2)))
        assert await disk.read(rows) == [2]


DAMAGE = {
    "garbage": lambda content: random.Random(0).randbytes(len(content)),
    "truncated": lambda content: content[: len(content) // 2 + 7],
    "a stub": lambda content: content[:50],
    "read-only byte": lambda content: content[:18] + b"\xfd" + content[19:],
    "schema": lambda content: content.replace(b"CREATE TABLE", b"CREATE \xff\xfe\xfdLE"),
}


@pytest.mark.parametrize("damage", DAMAGE)
@on_uvloop
async def test_damage_is_reported_and_rebuilt(tmp_path, damage):
    async with a_disk(tmp_path) as disk:
        await asyncio.gather(disk.write(create), *(disk.write(put(n, 25_000)) for n in range(20)))
    (path := tmp_path / "peer.db").write_bytes(DAMAGE[damage](path.read_bytes()))
    async with a_disk(tmp_path) as disk:
        with pytest.raises(DiskDamaged):
            await disk.read(rows)
        await disk.rebuild(salvage)
        await disk.write(put(1001))
        assert (await disk.read(rows))[-2:] == [1000, 1001]
    left = {path.name: path.stat().st_size > 0 for path in tmp_path.iterdir()}
    assert left == {"peer.db": True, "peer.db-wal": False}


@on_uvloop
async def test_a_rebuild_that_fails_leaves_the_old_database(tmp_path):
    async with a_disk(tmp_path) as disk:
        await asyncio.gather(disk.write(create), disk.write(put(1)))
        with files_limited_to(200_000), pytest.raises(DiskError):
            await disk.rebuild(lambda old, new: create(new) or put(2, 1_000_000)(new))
        assert await disk.read(rows) == [1]
        await disk.rebuild(salvage)
        assert await disk.read(rows) == [1, 1000]


def failing_reads(monkeypatch, offsets):
    pread = os.pread

    def failing(descriptor, size, offset):
        if offset in offsets:
            raise OSError(errno.EIO, "Input/output error")
        return pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", failing)


def malformed(connection):
    raise sqlite3.DatabaseError("database disk image is malformed")  # which is how SQLite words EIO


@pytest.mark.parametrize("fault", ["every read fails", "a read fails for a while", "a bad sector", "it recovers"])
def test_only_a_bad_sector_that_stays_is_damage_and_is_left_out_of_a_rebuild(tmp_path, monkeypatch, fault):
    def rescue_nothing(old, new):
        create(new)
        if fault == "it recovers":
            monkeypatch.undo()

    with contextlib.closing(Database(tmp_path / "peer.db", lambda: None)) as database:
        database.write([create, put(1, 2_000_000)])
        failing_reads(monkeypatch, range(10**9) if fault == "every read fails" else [0])
        assert isinstance(database.read(malformed).error, DiskError)
        if fault != "a read fails for a while":
            monkeypatch.setattr(database_module, "_BAD_SECTOR_S", 0.0)
        assert isinstance(database.read(malformed).error, DiskDamaged) == (fault in ("a bad sector", "it recovers"))
        assert (database.rebuild(rescue_nothing).error is None) == (fault == "a bad sector")
        assert database.read(rows).value == ([] if fault == "a bad sector" else [1])


def tables(connection):
    return connection.execute("SELECT name FROM sqlite_master").fetchall()


@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EIO, errno.ESTALE])
@pytest.mark.parametrize("is_there", [True, False])
def test_a_file_that_cannot_be_opened_is_empty_only_if_there_was_no_room_to_create_it(tmp_path, error, is_there):
    def prepare():
        raise OSError(error, os.strerror(error))

    if is_there:
        with contextlib.closing(Database(tmp_path / "peer.db", lambda: None)) as database:
            database.write([create])
    value, failure = Database(tmp_path / "peer.db", prepare).read(tables)
    assert value == [] if error == errno.ENOSPC and not is_there else isinstance(failure, DiskError)


def test_a_full_disk_can_be_read(tmp_path):
    with files_limited_to(0), contextlib.closing(Database(tmp_path / "peer.db", lambda: None)) as database:
        assert database.read(tables).value == []
    with contextlib.closing(Database(tmp_path / "peer.db", lambda: None)) as database:
        database.write([create, put(1)])
        assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}
    with files_limited_to(0), contextlib.closing(Database(tmp_path / "peer.db", lambda: None)) as database:
        assert database.read(rows).value == [1]


def test_a_file_system_that_goes_away_is_waited_for(tmp_path):
    (mount := tmp_path / "mount").mkdir()
    with contextlib.closing(Database(mount / "peer.db", lambda: None)) as database:
        database.write([create, put(1)])
        database.close()  # as after an error
        away = mount.rename(tmp_path / "away")
        mount.mkdir()
        assert isinstance(database.read(rows).error, DiskError)
        assert isinstance(database.rebuild(salvage).error, DiskError)
        away.replace(mount)
        assert database.read(rows).value == [1]


def test_a_rebuild_cut_short_after_its_commit_point_is_finished(tmp_path):
    (folder := tmp_path / "peer").mkdir()
    old, new = Database(tmp_path / "old", lambda: None), Database(folder / "peer.db.rebuilt", lambda: None)
    old.write([create, put(1)])
    new.write([create, put(2)])
    new.close()
    for suffix in ("", "-wal"):
        shutil.copy(tmp_path / f"old{suffix}", folder / f"peer.db{suffix}")
    old.close()
    with contextlib.closing(Database(folder / "peer.db", lambda: None)) as database:
        assert database.read(rows).value == [2]


@on_uvloop
async def test_only_a_new_database_gets_large_pages_for_large_rows(tmp_path):
    for name, row_bytes, page_bytes in (("a", 0, 4096), ("a", 10**6, 4096), ("b", 10**6, 65536), ("b", 0, 65536)):
        (tmp_path / name).mkdir(exist_ok=True)
        async with a_disk(tmp_path / name, row_bytes=row_bytes) as disk:
            await disk.write(lambda connection: connection.execute("CREATE TABLE IF NOT EXISTS t (x)"))
            found = await disk.read(lambda each: each.execute("PRAGMA page_size").fetchone()[0])
        assert found == page_bytes


@pytest.mark.parametrize(("quick_s", "least_mb", "most_mb"), [(1000, 16, 22), (1e-9, 40, 42)], ids=["quick", "slow"])
@on_uvloop
async def test_a_slow_disk_puts_checkpoints_off(tmp_path, monkeypatch, quick_s, least_mb, most_mb):
    monkeypatch.setattr(database_module, "_QUICK_COMMIT_S", quick_s)
    sizes = []
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        for number in range(10):
            await disk.write(put(number, 4_000_000))
            sizes.append((tmp_path / "peer.db-wal").stat().st_size)
    assert least_mb < max(sizes) / 1e6 < most_mb


@on_uvloop
async def test_the_log_leaves_a_small_disk_to_the_database(tmp_path, monkeypatch):
    def free_bytes():
        return 30_000_000 - sum(file.stat().st_size for file in tmp_path.glob("peer.db*"))

    usage = shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=free_bytes()))
    async with a_disk(tmp_path) as disk:
        await disk.write(create)
        for number in range(50):
            await disk.write(put(number, 500_000))
            assert free_bytes() > 0


@on_uvloop
async def test_a_note_is_written_by_itself_and_does_not_hurry_a_patient_write(tmp_path):
    async with a_disk(tmp_path) as disk:
        patient = disk.write(create, commit_delay_s=60)
        disk.note(b"noted", False)
        await until(lambda: Witness(tmp_path).read() == Note(False, b"noted"))
        assert await disk.read(lambda connection: connection.execute("SELECT 1 FROM sqlite_master").fetchall()) == []
        assert not patient.done() and not disk._writer.waiting
