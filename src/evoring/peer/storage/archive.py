"""The archive entries on this disk: one row an id (P3)."""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator

import msgspec

from evoring.model.record import Record
from evoring.peer.storage.rows import intact_record

Label = tuple[bytes, float, int]  # id, fitness, size in bytes


def put(connection: sqlite3.Connection, records: Iterable[Record], sign: float = 1.0) -> list[Label]:
    """Of two evaluations of one id the better stays. Gives the labels of what is now stored."""
    stored = []
    for record in records:
        kept = get(connection, record.id)
        if kept is None or record.fitness * sign > kept.fitness * sign:
            kept = record
            label = (record.id, record.fitness, len(record.body))
            row = (*label, _checksum(label), record.checksum, record.body)
            connection.execute("REPLACE INTO archive VALUES (?, ?, ?, ?, ?, ?)", row)
        stored.append((kept.id, kept.fitness, len(kept.body)))
    return stored


def get(connection: sqlite3.Connection, id: bytes) -> Record | None:
    row = connection.execute("SELECT fitness, checksum, body FROM archive WHERE id = ?", (id,)).fetchone()
    return intact_record(id, *row) if row else None


def delete(connection: sqlite3.Connection, entries: Iterable[tuple[bytes, float]]) -> int:
    return connection.executemany("DELETE FROM archive WHERE id = ? AND fitness = ?", entries).rowcount


def labels(connection: sqlite3.Connection) -> list[Label]:
    rows = connection.execute("SELECT id, fitness, size, label_checksum FROM archive").fetchall()
    if any(row[3] != _checksum(row[:3]) for row in rows):
        raise sqlite3.DatabaseError("an archive label is damaged")
    return [row[:3] for row in rows]


def read_all(connection: sqlite3.Connection) -> Iterator[Record]:
    for row in connection.execute("SELECT id, fitness, checksum, body FROM archive"):
        if record := intact_record(*row):
            yield record


def _checksum(label: Label) -> int:
    return zlib.crc32(msgspec.msgpack.encode(label))
