"""The tables of a peer's database. Every row carries a checksum of its own."""

import sqlite3
from collections.abc import Mapping

from evoring.peer.ports import PeerStopped
from evoring.peer.storage import meta

VERSION = 7
READABLE_SINCE = 4  # later versions have only added values, so such a database is read as it is
FORMAT = "format"  # the key of a copy of that number, for when the header is damaged
_TWICE = 0x10001  # the version is stored in both halves of the word, so that damage cannot pass for a later one

_TABLES = {
    "meta": "key TEXT PRIMARY KEY, checksum INTEGER, value BLOB",
    "archive": (
        "id BLOB UNIQUE, fitness REAL, size INTEGER, label_checksum INTEGER, checksum INTEGER, body BLOB,"
        " retention INTEGER, digest BLOB DEFAULT x'', traits BLOB DEFAULT x''"
    ),
    "blobs": "owner INTEGER, ref BLOB, fitness REAL, body BLOB, UNIQUE (owner, ref)",
}


def is_current(connection: sqlite3.Connection) -> bool:
    return version_of(connection) >= READABLE_SINCE


def version_of(connection: sqlite3.Connection) -> int:
    """0 if it is empty."""
    (found,) = connection.execute("PRAGMA user_version").fetchone()
    version, duplicate = divmod(found, _TWICE - 1)
    if version != duplicate or (not version and _has_values(connection)):
        raise sqlite3.DatabaseError("the database's format number is damaged")
    if version > VERSION:
        raise PeerStopped(f"this folder was written by a later evoring (database format {version}); upgrade evoring")
    return int(version)


def _has_values(connection: sqlite3.Connection) -> bool:
    return connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'meta'").fetchone() is not None


def set_version(connection: sqlite3.Connection, version: int) -> None:
    connection.execute(f"PRAGMA user_version = {version * _TWICE}")


def verify(connection: sqlite3.Connection, tables: Mapping[str, str] = _TABLES) -> bool:
    """Finds damage to SQLite's own structure, which can hide a row from one query and show it to another."""
    for table, columns in tables.items():  # SQLite's check passes a column whose name or type is damaged
        types = dict(column.split()[:2] for column in columns.partition(", UNIQUE")[0].split(","))
        connection.execute(f"SELECT {', '.join(types)} FROM {table} LIMIT 0")
        for _, name, found, *_ in connection.execute(f"PRAGMA main.table_info({table})").fetchall():
            if found != types.get(name, found):
                raise sqlite3.DatabaseError(f"the type of {table}.{name} is damaged")
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if verdict != "ok":
        raise sqlite3.DatabaseError(verdict)
    return True


def create(connection: sqlite3.Connection) -> None:
    if version_of(connection) == VERSION:
        return
    for table, columns in _TABLES.items():
        connection.execute(f"CREATE TABLE IF NOT EXISTS {table} ({columns})")
    # Lets a start read the archive's labels, and an inventory its refs, without touching its weights.
    indexed = "id, fitness, size, label_checksum, retention, checksum, digest, traits"
    connection.execute(f"CREATE INDEX IF NOT EXISTS labels ON archive ({indexed})")
    connection.execute("CREATE INDEX IF NOT EXISTS bundled ON archive (id) WHERE size > length(body)")
    set_version(connection, VERSION)
    meta.put(connection, FORMAT, VERSION)
