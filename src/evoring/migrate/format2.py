"""Format 2, of commit ec17ae2: the first with a config."""

import hashlib
import sqlite3
from typing import Any

import msgspec

from evoring.migrate.format1 import checksum_of
from evoring.migrate.step import Source
from evoring.peer.membership.config import Phase
from evoring.peer.storage import meta

_PHASE = 7  # its place in a config
_OTHER_REFS, _TO_RETRY = 4, 16  # their places in the head of a saved state
_HEAD_DEFAULTS: list[Any] = [0, 0, (), (), 0, None, (), (), {}, (), 0, ()]  # of places 5 to 16


def drop_config_from_before_the_start(connection: sqlite3.Connection, source: Source) -> None:
    """Format 2 could change the stop rules before the start. Today a stored config means that the run has begun."""
    if (config := meta.get(connection, "config", list[Any])) and config[_PHASE] == Phase.WAITING:
        meta.delete(connection, "config")


def move_retries(connection: sqlite3.Connection, source: Source) -> None:
    """The structures to try again had a value of their own. They become one record of this peer's saved state."""
    if retries := meta.get(connection, "failed", dict[bytes, Any]):
        content = msgspec.msgpack.encode(list(retries.values()))
        id, body = hashlib.blake2b(content, digest_size=16).digest(), msgspec.msgpack.encode((b"", {}, (), content))
        ref = id + checksum_of(id, 0.0, body).to_bytes(4)
        identity = meta.get(connection, "identity", int)
        for owner in source.ids if identity is None else [identity]:
            for key, head in meta.items(connection, f"head/{owner}/", list[Any]).items():
                head += _HEAD_DEFAULTS[len(head) - _OTHER_REFS - 1 :]
                head[_OTHER_REFS], head[_TO_RETRY] = [*head[_OTHER_REFS], ref], [*head[_TO_RETRY], ref]
                meta.put(connection, key, head)
                connection.execute("REPLACE INTO blobs VALUES (?, ?, 0.0, ?)", (owner, ref, body))
    meta.delete(connection, "failed")
