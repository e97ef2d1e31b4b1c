"""A database names its run and its peer, so that one from the wrong backup is refused before anything is read of it.

One that passes is migrated and stamped in one transaction, so the peer only ever sees the present format.

SQLite drops a damaged end of its log without a word. So commits are numbered, and a database that has fewer than its
witness has seen is taken for a copy.
"""

import contextlib
import sqlite3
from functools import partial

import msgspec

from evoring.host import mark
from evoring.host.database import Hooks
from evoring.host.folder import DATABASE, DataFolder
from evoring.host.witness import Witness
from evoring.migrate import unnamed
from evoring.migrate.database import is_old, upgrade
from evoring.migrate.step import Source
from evoring.model.search import Run
from evoring.peer.ports import PeerStopped
from evoring.peer.storage import meta, schema

KEY = "owner"
COMMITS = "commits"


class Owner(msgspec.Struct, array_like=True, frozen=True):
    run_id: str
    ids: frozenset[int]  # all that its peer has had


def owner_of(connection: sqlite3.Connection) -> Owner | None:
    """None for a database that is empty, or has not been stamped yet."""
    owner: Owner | None = meta.get(connection, KEY, Owner) if schema.version_of(connection) else None
    return owner


def source_of(folder: DataFolder, run: Run) -> Source:
    return Source(folder.path, folder.ids, run.peers, run.archive)


def owned(folder: DataFolder, run: Run) -> Hooks:
    vouch = Witness(folder.path).write_commits
    return Hooks(partial(_admit, folder, run), partial(_sign, folder), partial(_adopt, folder), _number, vouch)


def _admit(folder: DataFolder, run: Run, connection: sqlite3.Connection) -> None:
    version = schema.version_of(connection)
    if refusal := unnamed.refusal(version, folder.path, run.format_at_init) or _refusal(folder, owner_of(connection)):
        raise PeerStopped(
            f"{folder.path / DATABASE} {refusal}. Put this peer's own in its place, or move it away with "
            f"{DATABASE}-wal, so that the peer fetches its state from the ring"
        )
    if version and _commits(connection) < Witness(folder.path).read_commits():
        mark.renew(folder.path)
    if is_old(connection):
        _empty_the_log(connection)
        with connection:
            connection.execute("BEGIN")
            upgrade(connection, source_of(folder, run))
            _sign(folder, connection)
    with contextlib.suppress(OSError, sqlite3.OperationalError):  # the next start tries again
        for label in unnamed.vouchers(folder.path):
            _empty_the_log(connection)
            label.unlink()


def _empty_the_log(connection: sqlite3.Connection) -> None:
    """A failed sync may have left a hole in it, at which it would end after a power cut."""
    connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()


def _refusal(folder: DataFolder, owner: Owner | None) -> str:
    if owner and owner.run_id != folder.run_id:
        return f"belongs to another run ({owner.run_id!r}, not {folder.run_id!r})"
    if owner and owner.ids and folder.ids and not owner.ids & folder.ids:
        return f"belongs to peer {max(owner.ids)}, not peer {max(folder.ids)}"
    return ""


def _sign(folder: DataFolder, connection: sqlite3.Connection) -> None:
    """At the end of every transaction, so that nothing is ever stored without it."""
    before = owner_of(connection)
    owner = Owner(folder.run_id, folder.ids | before.ids if before else folder.ids)
    if schema.is_current(connection):
        schema.create(connection)  # which raises its version
        if owner != before:
            meta.put(connection, KEY, owner)


def _commits(connection: sqlite3.Connection) -> int:
    return meta.get(connection, COMMITS, int) or 0


def _number(connection: sqlite3.Connection) -> int:
    if not schema.is_current(connection):
        return 0
    meta.put(connection, COMMITS, commits := _commits(connection) + 1)
    return commits


def _adopt(folder: DataFolder, connection: sqlite3.Connection) -> None:
    """A file that this process has written again is no backup, though the folder has another mark with it."""
    if schema.is_current(connection) and meta.get(connection, meta.MARK, str) in folder.marks:
        meta.put(connection, meta.MARK, folder.mark())
