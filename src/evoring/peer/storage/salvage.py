"""Rescues what can still be read from a damaged database."""

import sqlite3
from collections.abc import Iterator
from typing import Any

from evoring.peer.storage import archive, blobs, schema
from evoring.peer.storage.rows import intact_record

GAP_ROWS = 5000  # unreadable rows in a row, after which a table is given up


def salvage(old: sqlite3.Connection, new: sqlite3.Connection) -> None:
    schema.create(new)
    for row in _readable(old, "key, checksum, value", "meta"):
        new.execute("REPLACE INTO meta VALUES (?, ?, ?)", row)
    for row in _readable(old, "id, fitness, checksum, body", "archive"):
        if record := intact_record(*row):
            archive.put(new, [record])
    for owner, *blob in _readable(old, "owner, ref, fitness, body", "blobs"):
        if isinstance(owner, int) and (record := blobs.from_row(*blob)):
            blobs.put(new, owner, [record])


def _readable(old: sqlite3.Connection, columns: str, table: str) -> Iterator[tuple[Any, ...]]:
    """Row by row, so that a damaged page costs only its own rows."""
    rowid = failures = 0
    while failures < GAP_ROWS:
        try:
            row = old.execute(f"SELECT rowid, {columns} FROM {table} WHERE rowid > ? LIMIT 1", (rowid,)).fetchone()
        except (sqlite3.Error, UnicodeDecodeError, OverflowError):
            rowid, failures = rowid + 1, failures + 1
            continue
        if row is None:
            return
        rowid, failures = max(row[0], rowid + 1), 0
        yield row[1:]
