"""Brings a database of format 1 up to date, or shows it as if it were."""

import sqlite3
from typing import Any

from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention

_ARCHIVED = f"{Retention.ARCHIVED:d}"  # format 1 archived all that it kept
_ROW_FILL = 9
_LEDGER_FIELDS = 4  # later formats have more


def is_used_by(connection: sqlite3.Connection) -> bool:
    columns = [column[1] for column in connection.execute("PRAGMA table_info(archive)")]
    return bool(columns) and "retention" not in columns


def upgrade(connection: sqlite3.Connection) -> None:
    connection.execute(f"ALTER TABLE archive ADD COLUMN retention INTEGER DEFAULT {_ARCHIVED}")
    connection.execute("DROP INDEX IF EXISTS labels")
    upgrade_values(connection)


def upgrade_values(connection: sqlite3.Connection) -> None:
    """Damage can make a later database look like one of format 1, so each value must show its own format."""
    if len(progress := meta.get(connection, "ledger", list[Any]) or []) == _LEDGER_FIELDS:
        rows, elapsed_s, _, history = progress
        meta.put(connection, "ledger", [[row[:_ROW_FILL] + row[_ROW_FILL + 1 :] for row in rows], elapsed_s, history])


def view_entries(connection: sqlite3.Connection) -> None:
    """Temporary tables hide those of the file, which stays as it is."""
    connection.execute(f"CREATE TEMP VIEW archive AS SELECT rowid, *, {_ARCHIVED} AS retention FROM main.archive")


def view_values(connection: sqlite3.Connection) -> None:
    connection.execute("CREATE TEMP TABLE meta (key TEXT PRIMARY KEY, checksum INTEGER, value BLOB)")
    connection.execute("INSERT INTO temp.meta SELECT * FROM main.meta")
    upgrade_values(connection)
