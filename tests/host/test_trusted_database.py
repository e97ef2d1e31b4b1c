"""A database counts only while the next process would find it, whole, and only if it is this peer's."""

import contextlib
import shutil
import sqlite3

import pytest

from evoring.host.database import Database
from evoring.host.folder import DataFolder
from evoring.model.errors import EvoringError
from evoring.peer.ports import DiskDamaged, DiskError
from tests.host.fixtures.disk import after_a_kill, create, put, rows, salvage
from tests.host.fixtures.process import OnePeer
from tests.ring.harness import events, evoring, refusal, until, write_search


@pytest.fixture
def data(tmp_path):
    return tmp_path / "ring" / "peer-0"


@pytest.fixture
def database(data):
    folder = DataFolder(data, "run", 0)
    with contextlib.closing(folder), contextlib.closing(Database(data / "peer.db", folder.claim)) as database:
        assert not any(outcome.error for outcome in database.write([create, put(1)]))
        yield database


def test_no_commit_is_chained_to_a_log_that_may_be_only_in_the_cache(database, data, tmp_path):
    """The sync of the second commit failed, so its pages are a hole on the device, but whole for the next process."""
    synced = (data / "peer.db-wal").stat().st_size
    database.write([put(2, 50_000)])
    log = shutil.copytree(data, tmp_path / "restarted") / "peer.db-wal"
    unwritten = log.read_bytes()[synced:]
    with contextlib.closing(Database(log.with_name("peer.db"), lambda: None)) as restarted:
        assert restarted.write([put(3)])[0].error is None
        log.write_bytes(log.read_bytes().replace(unwritten, bytes(len(unwritten))))
        assert after_a_kill(log.parent) == [1, 2, 3]


DELETIONS = {
    "the database": lambda data: (data / "peer.db").unlink(),
    "its log": lambda data: (data / "peer.db-wal").unlink(),
    "every file": lambda data: [path.unlink() for path in data.iterdir()],
    "the folder": shutil.rmtree,
}


@pytest.mark.parametrize("what", DELETIONS)
def test_a_deleted_database_is_written_again_before_a_commit_counts(database, data, what):
    for number in (2, 3):
        DELETIONS[what](data)
        assert database.write([put(number)])[0].error is None
    assert after_a_kill(data) == [1, 2, 3]
    with pytest.raises(EvoringError, match="in use"):
        DataFolder(data, "run", 0)


def test_until_it_can_be_written_again_it_answers_nothing(database, data):
    (data / "peer.db").unlink()
    (data / "peer.db.draft").mkdir()
    assert isinstance(database.write([put(2)])[0].error, DiskDamaged)
    assert isinstance(database.read(rows).error, DiskDamaged)
    (data / "peer.db.draft").rmdir()
    assert database.rebuild(salvage).error is None
    assert after_a_kill(data) == [1, 2, 1000]


def test_a_folder_that_was_moved_is_waited_for_and_not_made_again(database, data):
    moved = data.rename(data.with_name("moved"))
    assert isinstance(database.write([put(2)])[0].error, DiskDamaged)
    assert isinstance(database.rebuild(salvage).error, DiskError) and not data.exists()
    moved.rename(data)
    assert database.rebuild(salvage).error is None
    assert after_a_kill(data) == [1, 2, 1000]


def test_a_ring_that_was_deleted_stays_deleted(database, data):
    shutil.rmtree(data.parent)
    assert isinstance(database.write([put(2)])[0].error, DiskDamaged)
    assert isinstance(database.rebuild(salvage).error, EvoringError) and not data.parent.exists()


def test_a_file_that_has_taken_the_name_is_used_without_the_old_log(database, data, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "backup", isolation_level=None)) as backup:
        create(backup)
        put(7)(backup)
    (tmp_path / "backup").replace(data / "peer.db")
    assert isinstance(database.write([put(2)])[0].error, DiskDamaged)
    assert database.rebuild(salvage).error is None
    assert after_a_kill(data) == [7, 1000]


@pytest.mark.parametrize("exits_at_once", [True, False])
def test_a_lone_peer_keeps_its_archive_when_its_database_is_deleted(tmp_path, held, exits_at_once):
    one = OnePeer(tmp_path, held)
    process = one.launch()
    one.start()
    best = until(lambda: one.ask("best"), "a best")
    for name in ("peer.db", "peer.db-wal", "events.jsonl"):
        (one.data / name).unlink()
    if not exits_at_once:
        until((one.data / "peer.db").exists, "the database")
        until((one.data / "events.jsonl").exists, "the event log")
    process.terminate()
    assert process.wait(60) == 0 and (one.data / "peer.db").exists()
    one.launch()
    assert until(lambda: one.ask("best"), "the best")["fitness"] >= best["fitness"]


@pytest.mark.parametrize(("source", "whose"), [("other/peer-1", "another run"), ("ring/peer-0", "peer 0, not peer 1")])
def test_a_database_from_the_wrong_backup_is_refused(tmp_path, source, whose):
    search, ring = write_search(tmp_path, "evaluations = 10"), tmp_path / "ring"
    for name in {"ring", source.partition("/")[0]}:
        evoring("run", search, "--peers", 2, "--dir", tmp_path / name)
    shutil.copy(tmp_path / source / "peer.db", ring / "peer-1")
    boots = events(ring / "peer-1" / "events.jsonl", "boot")
    peer = "peer", ring / "run.toml", "--data", ring / "peer-1", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"
    assert f"peer.db belongs to {whose}" in refusal(*peer)
    assert events(ring / "peer-1" / "events.jsonl", "boot") == boots
    if whose == "another run":
        assert "another run" in refusal("export", "--dir", ring, "--out", tmp_path / "export")
