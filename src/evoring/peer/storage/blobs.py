"""The candidates that island states refer to, kept apart for each peer whose state it is."""

import sqlite3
from collections.abc import Iterable

from evoring.model.record import Record, parse_ref
from evoring.peer.storage.rows import intact_record


def put(connection: sqlite3.Connection, owner: int, records: Iterable[Record]) -> None:
    rows = [(owner, record.ref, record.fitness, record.body) for record in records]
    connection.executemany("REPLACE INTO blobs VALUES (?, ?, ?, ?)", rows)


def get(connection: sqlite3.Connection, owner: int, ref: bytes) -> Record | None:
    row = connection.execute("SELECT fitness, body FROM blobs WHERE owner = ? AND ref = ?", (owner, ref)).fetchone()
    return from_row(ref, *row) if row else None


def delete(connection: sqlite3.Connection, owner: int, refs: Iterable[bytes]) -> None:
    connection.executemany("DELETE FROM blobs WHERE owner = ? AND ref = ?", [(owner, ref) for ref in sorted(refs)])


def inventory(connection: sqlite3.Connection) -> dict[int, set[bytes]]:
    refs: dict[int, set[bytes]] = {}
    for owner, ref in connection.execute("SELECT owner, ref FROM blobs"):
        if isinstance(owner, int) and isinstance(ref, bytes):
            refs.setdefault(owner, set()).add(ref)
    return refs


def from_row(ref: object, fitness: object, body: object) -> Record | None:
    if not isinstance(ref, bytes):
        return None
    id, checksum, digest = parse_ref(ref)
    return intact_record(id, fitness, checksum, body, digest)
