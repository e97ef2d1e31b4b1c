"""Brings a database of format 1 up to date, or shows it as if it were."""

import enum
import sqlite3
from typing import Any

from evoring.model.search import ArchiveSettings
from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention

BAR = "bar"  # the sample of ranks whose lowest a result had to beat
_SAMPLE = 64
_OUTBOX = 256  # a peer kept only its best results while they waited for their copies
_ARCHIVED = f"{Retention.ARCHIVED:d}"  # format 1 archived all that it kept
_ROW_FILL = 9
_LEDGER_FIELDS = 4  # later formats have more


class Ancestry(enum.IntEnum):
    NONE = 0
    WITH_ITS_BAR = 1
    WITHOUT_ITS_BAR = 2
    SETTLED = 3  # the gap has been raised over all that may have been dropped

    def sure_ranks(self, settings: ArchiveSettings) -> int | None:
        """A dropped result has so many better ones. The bar was a sampled guess at the last leader."""
        if self == Ancestry.WITHOUT_ITS_BAR and settings.size > _SAMPLE:
            return min(_OUTBOX, settings.size // 2)
        return None if self in (Ancestry.NONE, Ancestry.SETTLED) else _OUTBOX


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
        rows, elapsed_s, sample, history = progress
        meta.put(connection, BAR, sample)
        meta.put(connection, "ledger", [[row[:_ROW_FILL] + row[_ROW_FILL + 1 :] for row in rows], elapsed_s, history])


def note_ancestry(connection: sqlite3.Connection) -> None:
    """For a database of format 2, which did not keep the bar if it was made from one of format 1."""
    defaults = [column[4] for column in connection.execute("PRAGMA table_info(archive)")]
    if _ARCHIVED in defaults and meta.get(connection, BAR, list[Any]) is None:
        meta.put(connection, BAR, [])


def ancestry(connection: sqlite3.Connection) -> Ancestry:
    sample = meta.get(connection, BAR, list[Any])
    return Ancestry.NONE if sample is None else Ancestry.WITH_ITS_BAR if sample else Ancestry.WITHOUT_ITS_BAR


def gap(
    connection: sqlite3.Connection, settings: ArchiveSettings, best: tuple[float, bytes]
) -> tuple[float, bytes] | None:
    """The rank up to which results may not have been kept. Past half of its budget, the bar rose towards the best."""
    if (sample := meta.get(connection, BAR, list[tuple[float, bytes]])) is None:
        return None
    (size_bytes,) = connection.execute("SELECT total(max(size, 4096)) FROM archive").fetchone()
    if size_bytes > settings.disk_mb * 1e6 / 2:
        return best[0], b""
    return (sample[0][0], b"") if len(sample) >= min(_SAMPLE, settings.size) else None


def view_entries(connection: sqlite3.Connection) -> None:
    """Temporary tables hide those of the file, which stays as it is."""
    connection.execute(f"CREATE TEMP VIEW archive AS SELECT rowid, *, {_ARCHIVED} AS retention FROM main.archive")


def view_values(connection: sqlite3.Connection) -> None:
    connection.execute("CREATE TEMP TABLE meta (key TEXT PRIMARY KEY, checksum INTEGER, value BLOB)")
    connection.execute("INSERT INTO temp.meta SELECT * FROM main.meta")
    upgrade_values(connection)
