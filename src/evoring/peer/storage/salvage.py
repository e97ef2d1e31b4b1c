"""Rescues what can still be read from a damaged database."""

import bisect
import sqlite3
from collections.abc import Iterator
from typing import Any

from evoring.peer.storage import archive, blobs, meta, schema
from evoring.peer.storage.rows import intact_record

LAST_ROWID = 2**40


def salvage(old: sqlite3.Connection, new: sqlite3.Connection) -> None:
    schema.create(new)
    salvage_values(old, new)
    for *entry, retention in readable(old, "id, fitness, checksum, body, digest, retention", "archive"):
        if record := intact_record(*entry):
            archive.put(new, record, 1.0, archive.decode_retention(retention))
    for owner, *blob in readable(old, "owner, ref, fitness, body", "blobs"):
        if isinstance(owner, int) and (record := blobs.from_row(*blob)):
            blobs.put(new, owner, [record])


def salvage_values(old: sqlite3.Connection, new: sqlite3.Connection) -> None:
    """Some may be lost, so the new database does not pass for all that this peer has synced."""
    for row in readable(old, "key, checksum, value", "meta"):
        if meta.is_intact(*row) and row[0] != schema.FORMAT:
            new.execute("REPLACE INTO meta VALUES (?, ?, ?)", row)
    meta.put(new, meta.MARK, meta.NO_MARK)


def readable(old: sqlite3.Connection, columns: str, table: str) -> Iterator[tuple[Any, ...]]:
    """Row by row, so that a damaged page costs only its own rows, however sparse their numbers."""

    def after(rowid: int) -> list[tuple[Any, ...]] | None:
        try:
            return old.execute(f"SELECT rowid, {columns} FROM {table} WHERE rowid > ? LIMIT 1", (rowid,)).fetchall()
        except (sqlite3.Error, UnicodeDecodeError, OverflowError):
            return None

    rowid = 0
    while rowid < LAST_ROWID:
        if (rows := after(rowid)) is None:
            # Gallop past the damage, then search back for where it ends.
            stride = 1
            while stride < LAST_ROWID and after(rowid + stride) is None:
                stride *= 2
            beyond = range(rowid + stride // 2 + 1, rowid + stride)
            rowid = beyond.start + bisect.bisect(beyond, False, key=lambda each: after(each) is not None)
        elif rows:
            rowid = max(rows[0][0], rowid + 1)
            yield rows[0][1:]
        else:
            return
