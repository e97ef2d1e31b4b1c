"""A migration is whole or leaves no trace, whatever stops it. The databases are those that the releases wrote."""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing

import msgspec
import pytest

from evoring.host.folder import DATABASE
from evoring.host.owner import owner_of
from evoring.host.stopped import untouched
from evoring.migrate.steps import STEPS
from evoring.model.errors import InvalidInput
from evoring.peer.island_replication.manifest import Head
from evoring.peer.ports import DiskDamaged, DiskError, PeerStopped
from evoring.peer.search.retries import Retries
from evoring.peer.storage import archive, blobs, meta, schema
from tests.ring.harness import contents
from tests.stored.fixtures.migration import (
    damage,
    data,  # noqa: F401
    opened,
    rows,
    run_of,
    viewed,
    zero_the_index_of_the_entries,
    zero_the_number,
)

# ruff: noqa: F811

# Opens a folder as a peer does, with a step that first writes more than SQLite's cache holds and then kills it.
KILLED = """
import os, pathlib, sys
from evoring.migrate.steps import STEPS
from tests.stored.fixtures.migration import opened

def die(connection, source):
    connection.execute("CREATE TABLE spilled AS SELECT zeroblob(8000000)")
    os.kill(os.getpid(), 9)

STEPS.append((3, die))
with opened(pathlib.Path(sys.argv[1])) as database:
    database.read(print)
"""


def as_stored(data, scratch):
    with closing(sqlite3.connect(shutil.copytree(data, scratch) / DATABASE)) as connection:
        return schema.version_of(connection), rows(connection)


def test_a_reader_sees_what_a_peer_does_and_changes_nothing(data):
    before, inode = contents(data), (data / DATABASE).stat().st_ino
    seen = viewed(data)
    assert contents(data) == before
    with opened(data) as database:
        assert database.read(rows).value == seen
        assert database.read(schema.is_current).value and database.read(schema.verify).value
        assert database.read(owner_of).value.run_id == "stored"
    assert (data / DATABASE).stat().st_ino == inode  # or the folder would count as a backup


def test_a_kill_leaves_the_old_database_and_the_next_start_migrates_it(data, tmp_path):
    before, wanted = as_stored(data, tmp_path / "before"), viewed(data)
    assert subprocess.run([sys.executable, "-c", KILLED, data]).returncode == -signal.SIGKILL
    assert (data / "peer.db-wal").stat().st_size > 4_000_000
    assert as_stored(data, tmp_path / "after") == before
    with opened(data) as database:
        assert database.read(rows).value == wanted


def test_a_full_disk_at_any_step_leaves_the_old_database_until_there_is_room(data, tmp_path):
    def fill(connection, source):
        connection.execute("PRAGMA max_page_count = 1")
        connection.execute("CREATE TABLE more AS SELECT zeroblob(8000000)")

    before, wanted = as_stored(data, tmp_path / "before"), viewed(data)
    with opened(data) as database:
        for at in range(len(STEPS) + 1):
            STEPS.insert(at, (3, fill))
            try:
                assert isinstance(database.read(rows).error, DiskError)
            finally:
                del STEPS[at]
            assert as_stored(data, tmp_path / f"after-{at}") == before
        assert database.read(rows).value == wanted


def flip_the_number(connection, file):
    os.pwrite(file.fileno(), b"\x04", 63)


@pytest.mark.parametrize("how", [zero_the_index_of_the_entries, flip_the_number, zero_the_number])
def test_a_damaged_database_gives_up_every_intact_row(data, how):
    wanted = viewed(data)
    damage(data, how)
    with untouched(data / DATABASE, run_of(data)) as view:
        assert view.is_rescued and rows(view) == wanted
    with opened(data) as database:
        assert isinstance(database.read(rows).error, DiskDamaged)
        assert database.rescue().error is None
        assert database.read(rows).value == wanted
        assert database.read(lambda connection: meta.get(connection, meta.MARK, str)).value == meta.NO_MARK


def test_the_loss_of_any_one_value_costs_no_entry(data, tmp_path):
    with untouched(data / DATABASE) as view:
        entries = set(archive.read_all(view))
    keys = [row[1] for row in as_stored(data, tmp_path / "before")[1] if row[0] == "meta"]
    assert entries and keys
    for at, key in enumerate(keys):
        copy = shutil.copytree(data, data.with_name(f"copy-{at}"))
        with closing(sqlite3.connect(copy / DATABASE)) as connection, connection:
            connection.execute("PRAGMA synchronous = OFF")
            connection.execute("UPDATE meta SET checksum = checksum + 1 WHERE key = ?", (key,))
        with untouched(copy / DATABASE, run_of(data)) as view:
            assert set(archive.read_all(view)) == entries, key


def test_a_migrated_database_whose_number_is_damaged_is_not_migrated_again(data):
    with opened(data) as database:
        wanted = database.read(rows).value
    damage(data, zero_the_number)
    assert viewed(data) == wanted


def put_database(source, data):
    for path in data.glob("peer.db*"):
        path.unlink()
    for path in source.glob("peer.db*"):
        shutil.copy(path, data)


def test_a_migrated_folder_takes_a_database_that_names_no_run_only_on_an_operators_word(sample):
    with opened(data := sample(2) / "peer-0") as database:
        assert database.read(rows).error is None
    put_database(sample(1) / "data", data)
    with pytest.raises(InvalidInput, match="may belong to another run"):
        viewed(data)
    with opened(data) as database:
        refusal, label = database.read(rows).error, data / "evoring-v1.peer-0.run-stored"
        assert isinstance(refusal, PeerStopped) and str(label) in str(refusal)
        label.touch()
        assert database.read(rows).error is None
    assert not label.exists()


@pytest.mark.parametrize("is_bare", [False, True])
def test_a_backup_from_before_the_migration_opens_over_its_folder_or_in_a_new_one(sample, is_bare):
    backup = shutil.copytree(data := sample(2) / "peer-1", data.with_name("backup"))
    with opened(data) as database:
        wanted = database.read(rows).value
    if is_bare:
        (data := data.with_name("new")).mkdir()
        put_database(backup, data)
    else:
        shutil.copytree(backup, data, dirs_exist_ok=True)
    with opened(data) as database:
        assert database.read(rows).value == wanted


def test_the_structures_that_format_2_was_to_try_again_are_in_the_saved_state(sample, tmp_path):
    stored = as_stored(data := sample(2) / "peer-0", tmp_path / "before")[1]
    (failed,) = (msgspec.msgpack.decode(row[3]) for row in stored if row[:2] == ("meta", "failed"))
    with untouched(data / DATABASE) as view:
        (head,) = meta.items(view, "head/0/", Head).values()
        (retries := Retries()).merge(blobs.get(view, 0, ref) for ref in head.to_retry)
    assert failed and set(head.to_retry) <= set(head.other_refs)
    assert {each.id: (each.structure, count) for each, count in retries} == {
        id: (waiting[2], count) for id, (waiting, count) in failed.items()
    }
