"""Small named values, each encoded as MessagePack."""

import sqlite3
import zlib
from typing import Any

import msgspec

MARK = "mark"  # see `consensus.stored`
NO_MARK = ""


def put(connection: sqlite3.Connection, key: str, value: object) -> None:
    encoded = msgspec.msgpack.encode(value)
    connection.execute(
        "INSERT INTO meta VALUES (?, ?, ?)"
        " ON CONFLICT (key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value",
        (key, _checksum(key, encoded), encoded),
    )


def get(connection: sqlite3.Connection, key: str, kind: Any) -> Any:
    row = connection.execute("SELECT checksum, value FROM meta WHERE key = ?", (key,)).fetchone()
    if row is None:
        return None
    if not is_intact(key, *row):
        raise sqlite3.DatabaseError(f"the value of {key!a} is damaged")
    return msgspec.msgpack.decode(row[1], type=kind)


def delete(connection: sqlite3.Connection, key: str) -> None:
    connection.execute("DELETE FROM meta WHERE key = ?", (key,))


def keys(connection: sqlite3.Connection, prefix: str) -> list[str]:
    rows = connection.execute("SELECT key FROM meta ORDER BY key")
    return [key for (key,) in rows if isinstance(key, str) and key.startswith(prefix)]


def items(connection: sqlite3.Connection, prefix: str, kind: Any) -> dict[str, Any]:
    found = {key: get(connection, key, kind) for key in keys(connection, prefix)}
    if None in found.values():
        raise sqlite3.DatabaseError("the index of the meta table lists a key that it cannot find")
    return found


def is_intact(key: object, checksum: object, value: object) -> bool:
    return isinstance(key, str) and isinstance(value, bytes) and checksum == _checksum(key, value)


def _checksum(key: str, encoded: bytes) -> int:
    return zlib.crc32(encoded, zlib.crc32(key.encode()))
