"""A database names its run and its peer, so that one from the wrong backup is refused before anything is read of it.

One of format 1 or 2 names nobody. It is another run's if this run began with a later format.
"""

import sqlite3
from functools import partial

import msgspec

from evoring.host.database import Hooks
from evoring.host.folder import DATABASE, DataFolder
from evoring.peer.ports import PeerStopped
from evoring.peer.storage import meta, schema

KEY = "owner"


class Owner(msgspec.Struct, array_like=True, frozen=True):
    run_id: str
    ids: frozenset[int]  # all that its peer has had


def owner_of(connection: sqlite3.Connection) -> Owner | None:
    """None for a database that is empty, or of an earlier format."""
    owner: Owner | None = meta.get(connection, KEY, Owner) if schema.is_current(connection) else None
    return owner


def predates(connection: sqlite3.Connection, format_at_init: int) -> bool:
    return 0 < schema.version_of(connection) < format_at_init


def owned(folder: DataFolder) -> Hooks:
    return Hooks(partial(_check, folder), partial(_sign, folder), partial(_adopt, folder))


def _check(folder: DataFolder, connection: sqlite3.Connection) -> None:
    if predates(connection, folder.format_at_init):
        whose = "another run, of an earlier release"
    elif (owner := owner_of(connection)) is None:
        return
    elif owner.run_id != folder.run_id:
        whose = f"another run ({owner.run_id!r}, not {folder.run_id!r})"
    elif owner.ids and folder.ids and not owner.ids & folder.ids:
        whose = f"peer {max(owner.ids)}, not peer {max(folder.ids)}"
    else:
        return
    raise PeerStopped(
        f"{folder.path / DATABASE} belongs to {whose}. Put this peer's own in its place, or move it away with "
        f"{DATABASE}-wal, so that the peer fetches its state from the ring"
    )


def _sign(folder: DataFolder, connection: sqlite3.Connection) -> None:
    """At the end of every transaction, so that nothing is ever stored without it."""
    before = owner_of(connection)
    owner = Owner(folder.run_id, folder.ids | before.ids if before else folder.ids)
    if owner != before and schema.is_current(connection):
        meta.put(connection, KEY, owner)


def _adopt(folder: DataFolder, connection: sqlite3.Connection) -> None:
    """A file that this process has written again is no backup, though the folder has another mark with it."""
    if schema.is_current(connection) and meta.get(connection, meta.MARK, str) in folder.marks:
        meta.put(connection, meta.MARK, folder.mark())
