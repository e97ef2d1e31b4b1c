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
_MEMBERS, _FORMER_EVALUATIONS = 0, 14  # and theirs
_IMPROVEMENT, _ROW_EVALUATIONS = 6, 6  # their places in a progress table, and in one of its rows
_IMPROVEMENT_FIELDS = 3  # later formats have more
_OTHER_REFS, _TO_RETRY = 4, 16  # their places in the head of a saved state
_HEAD_DEFAULTS: list[Any] = [0, 0, (), (), 0, None, (), (), {}, (), 0, ()]  # of places 5 to 16


def drop_config_from_before_the_start(connection: sqlite3.Connection, source: Source) -> None:
    """Format 2 could change the stop rules before the start. Today a stored config means that the run has begun."""
    if (config := meta.get(connection, "config", list[Any])) and config[_PHASE] == Phase.WAITING:
        meta.delete(connection, "config")


def count_the_stall(connection: sqlite3.Connection, source: Source) -> None:
    """Format 2 kept the ring's count at the last improvement. Today the evaluations since then are kept."""
    table = meta.get(connection, "ledger", list[Any]) or []
    if len(table) > _IMPROVEMENT and len(table[_IMPROVEMENT]) == _IMPROVEMENT_FIELDS:
        score, count_then, elapsed_s = table[_IMPROVEMENT]
        config = meta.get(connection, "config", list[Any])
        members = {member[0] for member in config[_MEMBERS]} if config else {row[0] for row in table[0]}
        count = sum(row[_ROW_EVALUATIONS] for row in table[0] if row[0] in members)
        count += config[_FORMER_EVALUATIONS] if config else 0
        table[_IMPROVEMENT] = [score, None, elapsed_s, score, {0: max(0, count - count_then)}]
        meta.put(connection, "ledger", table)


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
