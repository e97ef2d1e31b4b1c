"""SQLite drops a damaged end of its log without a word. A disk that so lacks a commit must not pass for whole."""

import contextlib
from unittest.mock import MagicMock

import pytest

from evoring.host.database import Database
from evoring.host.folder import DATABASE, DataFolder
from evoring.host.owner import owned
from evoring.host.witness import Note, Witness
from evoring.peer.consensus import stored
from evoring.peer.storage import meta, schema


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_database_that_lacks_its_last_commit_does_not_pass_for_the_original(tmp_path, is_damaged):
    folder, run = DataFolder(data := tmp_path / "peer-0", "run", 0), MagicMock(format_at_init=schema.VERSION)
    database = Database(data / DATABASE, folder.claim, hooks=owned(folder, run))
    with contextlib.closing(folder), contextlib.closing(database):
        database.write([schema.create, lambda connection: stored.write_mark(connection, folder.mark())])
        Witness(data).write(Note(True, b"work"))
        assert not database.write([lambda connection: meta.put(connection, "vote", 1)])[0].error
        as_killed = {path: path.read_bytes() for path in data.glob(f"{DATABASE}*")}
        database.close()
        for path, content in as_killed.items():
            path.write_bytes(content[:-1] if is_damaged and path.name.endswith("-wal") else content)
        assert database.read(lambda connection: meta.get(connection, "vote", int)).value == (None if is_damaged else 1)
        assert database.read(lambda connection: stored.is_original(connection, folder.mark)).value is not is_damaged
        assert Witness(data).read() == Note(True, b"work")
