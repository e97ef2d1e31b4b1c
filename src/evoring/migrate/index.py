"""The index of the leaders, from the ranks of format 2 and from what is known of the results that format 1 dropped.

0.2.0 kept a result only if it beat the *bar*, a sampled guess at the last leader, and had a place in the outbox. So a
run that it began may lack some of its leaders, and the index must say which ranks cannot be called exact.
"""

import enum
import sqlite3
from typing import Any

from evoring.migrate import format1
from evoring.migrate.step import Source
from evoring.model.search import ArchiveSettings
from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST, PREFIX, Rank

_RANKS = "leaders"  # format 2 kept them on three peers
_SAMPLE = 64
_OUTBOX = 256
_SETTINGS = 12  # their place in a config


class _Ancestry(enum.IntEnum):
    """What format 3 noted of a run's time in format 1."""

    NONE = 0
    WITH_ITS_BAR = 1
    WITHOUT_ITS_BAR = 2
    SETTLED = 3


def gather(connection: sqlite3.Connection, source: Source) -> None:
    config = meta.get(connection, "config", list[Any])
    size = (config[_SETTINGS] if config else {}).get("archive.size", source.archive.size)
    parts = meta.items(connection, PREFIX, list[Any])
    sample = meta.get(connection, format1.BAR, list[Rank])
    if sample is not None or format1.is_descendant(connection):
        ancestry = _Ancestry.WITH_ITS_BAR if sample else _Ancestry.WITHOUT_ITS_BAR
        if sample is not None or not parts:  # or else format 3 has put the bar into its index already
            parts[f"{PREFIX}bar"] = (False, _gap(connection, sample or [], source.archive), 0, ancestry), []
    if ranks := meta.get(connection, _RANKS, list[Rank]):
        parts[f"{PREFIX}ranks"] = (False, LOWEST, 0, _Ancestry.NONE), [(*rank, 0, Retention.LEADER) for rank in ranks]
    for key, ((is_built, gap, segments, ancestry), leaders) in parts.items():
        coverage = is_built, gap, segments, _sure_ranks(ancestry, size), ancestry == _Ancestry.SETTLED
        meta.put(connection, key, (coverage, leaders))
    meta.delete(connection, _RANKS)
    meta.delete(connection, format1.BAR)


def _sure_ranks(ancestry: int, size: int) -> int:
    if ancestry == _Ancestry.WITHOUT_ITS_BAR and size > _SAMPLE:
        return min(_OUTBOX, size // 2)
    return 0 if ancestry in (_Ancestry.NONE, _Ancestry.SETTLED) else _OUTBOX


def _gap(connection: sqlite3.Connection, sample: list[Rank], settings: ArchiveSettings) -> Rank:
    """The rank up to which results may not have been kept. Past half of its budget, the bar rose towards the best."""
    (size_bytes,) = connection.execute("SELECT total(max(size, 4096)) FROM archive").fetchone()
    if size_bytes > settings.disk_mb * 1e6 / 2:
        run_state = meta.get(connection, "facts", list[Any]) or meta.get(connection, "register", list[Any])
        return (run_state[1][0], b"") if run_state and run_state[1] else LOWEST  # both have the best in second place
    return (sample[0][0], b"") if len(sample) >= min(_SAMPLE, settings.size) else LOWEST
