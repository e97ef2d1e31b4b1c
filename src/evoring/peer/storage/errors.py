"""Sorts SQLite's errors into those that pass and those that mean a damaged file."""

import sqlite3

from evoring.peer.ports import DiskDamaged, DiskError

_PASSING = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_NOMEM,
)


def translate(error: sqlite3.Error) -> DiskError | DiskDamaged:
    """The queries are fixed and tested, so any other complaint, such as a missing column, is about the file."""
    primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return DiskError(str(error)) if primary_code in _PASSING else DiskDamaged(str(error))
