"""A fork that format 3 left in the middle of its import owes the same after the migration."""

import sqlite3
from contextlib import closing

import msgspec

from evoring.migrate import imports
from evoring.migrate.step import Source
from evoring.model.search import Fork
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.storage import meta, schema


def test_a_moved_folder_and_a_needed_copy_are_still_owed(tmp_path):
    everyone, stale = (peerset.pack(peerset.of(ids)) for ids in (range(3), [2]))
    versions = [(2, (10, 10, 5))], [(2, (20, 20, 9))], [(2, (10, 10, 5))]
    account = (1, everyone), everyone, everyone, stale, [(0, 2)], b"", everyone, False, True, versions, []
    progress = {"0": (0, b"read"), "0/1": (1, b""), "0/2": (1, b""), "1": (0, b"read"), "1/0": (1, b"")}
    with closing(sqlite3.connect(":memory:")) as connection:
        schema.create(connection)
        meta.put(connection, "register", [*msgspec.structs.astuple(RunState())[:10], account])
        meta.put(connection, "head/0/1", [*[None] * 13, progress])
        imports.account(connection, Source(tmp_path))
        migrated = meta.get(connection, "register", RunState).imports
        assert list(migrated.owed(Fork("old", 3))) == [2] and migrated.keeps and not migrated.differs
        assert meta.get(connection, "head/0/1", list)[13] == {"0": [1, b""], "1": [0, b"read"]}
