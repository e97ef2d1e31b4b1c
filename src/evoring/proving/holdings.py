"""The looks at a peer's database: in the audit, and while the ring replaces the copies of a lost zone."""

import contextlib
import sqlite3
from collections.abc import Callable

from evoring.peer.storage import archive, meta
from evoring.proving.history import COPIED_ID_BYTES, Copies, Holdings


def read_copies(
    connection: sqlite3.Connection, time: float, peer: int, is_whole: Callable[[bytes], bool] = bool
) -> Copies:
    ids = []
    with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
        bare = {id for id, bundle in archive.bundles(connection).items() if not is_whole(bundle.name)}
        ids = [id[:COPIED_ID_BYTES] for id in archive.refs(connection) if id not in bare]
    return Copies(time, peer, b"".join(ids))


def read_holdings(
    connection: sqlite3.Connection, time: float, peer: int, is_whole: Callable[[bytes], bool] = bool
) -> Holdings:
    """As far as the database can be read. An entry counts only if its bundle `is_whole`."""
    ids, states = [], set()
    with contextlib.suppress(sqlite3.Error):
        for record in archive.read_all(connection):
            if (bundle := record.bundle) is None or is_whole(bundle.name):
                ids.append(record.id.hex())
        states = {int(key.split("/")[1]) for key in meta.keys(connection, "head/")}
    return Holdings(time, peer, tuple(ids), tuple(sorted(states)))
