"""Makes room for each record's digest, in the archive and in every ref.

An old record gets no digest. One could be computed from its body, but not where this disk's copy is damaged, and the
peer could then no longer ask another holder for that record by the same name. So every peer pads old refs alike.
"""

import sqlite3
from typing import Any

from evoring.migrate.step import Source
from evoring.peer.storage import meta

_OLD_REF_BYTES = 20
_PADDING = bytes(16)
_LISTS_OF_REFS = (2, 4, 12, 16)  # their places in a head: the outbox, other refs, lineages' bests and retries
_WAITING = 3  # its place in a head, and that of the parents in each


def make_room(connection: sqlite3.Connection, source: Source) -> None:
    connection.execute("ALTER TABLE archive ADD COLUMN digest BLOB DEFAULT x''")
    connection.execute("ALTER TABLE archive ADD COLUMN traits BLOB DEFAULT x''")
    connection.execute("DROP INDEX IF EXISTS labels")  # it is made again, with the digests
    rows = connection.execute("SELECT rowid, ref FROM blobs WHERE typeof(ref) = 'blob'").fetchall()
    connection.executemany("UPDATE blobs SET ref = ? WHERE rowid = ?", [(_padded(ref), row) for row, ref in rows])
    for key, slots in meta.items(connection, "slots/", bytes).items():
        refs = (slots[start : start + _OLD_REF_BYTES] for start in range(0, len(slots), _OLD_REF_BYTES))
        meta.put(connection, key, b"".join(map(_padded, refs)))
    for key, head in meta.items(connection, "head/", list[Any]).items():
        lists = [head[place] for place in _LISTS_OF_REFS if place < len(head)]
        for each in lists + [child[_WAITING] for child in head[_WAITING]]:
            each[:] = map(_padded, each)
        meta.put(connection, key, head)


def _padded(ref: bytes) -> bytes:
    return ref + _PADDING if len(ref) == _OLD_REF_BYTES else ref
