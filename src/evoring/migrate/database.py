"""Brings a database of an earlier format up to date, whole or not at all.

A sound database is changed in place, in one transaction that ends by setting the new format. So a kill, a power cut or
a full disk leaves the old database or the new one, and the file keeps the inode by which it is told from a backup.

A damaged one is rebuilt. Its intact rows are copied as they are into the tables of format 3, and that copy takes the
same steps. It replaces the damaged file as any rebuilt database does.

Format 4 takes no step, so it opens on a full disk too. The first transaction that writes to it sets the new format.
"""

import contextlib
import sqlite3
import zlib

import msgspec

from evoring.migrate import format1
from evoring.migrate.step import Source
from evoring.migrate.steps import STEPS
from evoring.peer.storage import archive, schema
from evoring.peer.storage.salvage import readable, salvage, salvage_values

_TABLES = {
    "meta": "key TEXT PRIMARY KEY, checksum INTEGER, value BLOB",
    "archive": "id BLOB UNIQUE, fitness REAL, size INTEGER, label_checksum INTEGER, checksum INTEGER, body BLOB",
    "blobs": "owner INTEGER, ref BLOB, fitness REAL, body BLOB, UNIQUE (owner, ref)",
}  # of format 1. The next two add only the retention of an entry
_LAST_WITH_THESE_TABLES = 3


def is_old(connection: sqlite3.Connection) -> bool:
    return 0 < schema.version_of(connection) < schema.READABLE_SINCE


def upgrade(connection: sqlite3.Connection, source: Source) -> None:
    """Runs within the caller's transaction. Raises sqlite3.DatabaseError if the database needs `rescue` instead."""
    assert connection.in_transaction
    version = schema.version_of(connection)
    schema.verify(connection, _TABLES)  # damage can hide rows from a step, which would drop them without a word
    for latest, step in STEPS:
        if version <= latest:
            step(connection, source)
            assert connection.in_transaction, f"{step} has committed"
    schema.create(connection)


def rescue(source: Source, old: sqlite3.Connection, new: sqlite3.Connection) -> None:
    """Fills `new`, in the present format, with what can still be read of a damaged database of any format."""
    if not _seems_old(old):
        return salvage(old, new)
    for table, columns in _TABLES.items():
        new.execute(f"CREATE TABLE {table} ({columns})")
    retention, has_had_format_1 = "retention", False
    with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
        retention = f"{archive.Retention.ARCHIVED:d}" if format1.lacks_retention(old) else retention
        has_had_format_1 = format1.lacks_retention(old) or format1.is_descendant(old)
    if has_had_format_1:
        format1.add_retention(new, source)
    else:
        new.execute("ALTER TABLE archive ADD COLUMN retention INTEGER")
    salvage_values(old, new)
    for id, fitness, checksum, body, kept in readable(old, f"id, fitness, checksum, body, {retention}", "archive"):
        if _is_intact(id, fitness, checksum, body):
            label = id, float(fitness), len(body)
            row = *label, zlib.crc32(msgspec.msgpack.encode(label)), checksum, body, archive.decode_retention(kept)
            new.execute("REPLACE INTO archive VALUES (?, ?, ?, ?, ?, ?, ?)", row)
    for owner, ref, fitness, body in readable(old, "owner, ref, fitness, body", "blobs"):
        has_a_name = isinstance(owner, int) and isinstance(ref, bytes)
        if has_a_name and _is_intact(ref[:16], fitness, int.from_bytes(ref[16:]), body):
            new.execute("REPLACE INTO blobs VALUES (?, ?, ?, ?)", (owner, ref, fitness, body))
    schema.set_version(new, _LAST_WITH_THESE_TABLES)
    return upgrade(new, source)


def _seems_old(connection: sqlite3.Connection) -> bool:
    """If the number in the header is damaged, its copy decides, which formats 1 to 3 lack."""
    with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
        return is_old(connection)
    return (schema.FORMAT,) not in readable(connection, "key", "meta")


def _is_intact(id: object, fitness: object, checksum: object, body: object) -> bool:
    if not (isinstance(id, bytes) and isinstance(fitness, int | float) and isinstance(body, bytes)):
        return False
    return checksum == format1.checksum_of(id, fitness, body)
