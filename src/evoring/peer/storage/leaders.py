"""The index of the leaders on this disk: a log of parts that merge in any order, so a lost part only makes it older."""

import math
import sqlite3
from collections.abc import Sequence

import msgspec

from evoring.model.search import ArchiveSettings, Run
from evoring.peer.storage import format1, meta
from evoring.peer.storage.archive import Retention

PREFIX = "index/"
FORMAT_2 = "leaders"  # the ranks alone, on three peers

Rank = tuple[float, bytes]  # score, id
Leader = tuple[float, bytes, int, Retention]  # its rank, and its size in bytes
LOWEST: Rank = (-math.inf, b"")


class Coverage(msgspec.Struct, array_like=True, frozen=True):
    """What the index can be trusted for. Each field only grows."""

    is_built: bool = False  # from the entries of a poll that reached a holder of every segment
    gap: Rank = LOWEST  # leaders up to this rank may be unknown: 0.2.0 dropped them, or a fork's losing side
    most_segments: int = 0  # that the ring has had
    ancestry: format1.Ancestry = format1.Ancestry.NONE

    def merge(self, other: "Coverage") -> "Coverage":
        return Coverage(*map(max, msgspec.structs.astuple(self), msgspec.structs.astuple(other)))

    def settled(self, ranking: Sequence[Leader], settings: ArchiveSettings) -> "Coverage":
        """No one disk of format 1 shows the gap. It takes the whole ranking, which is worst first."""
        if (sure := self.ancestry.sure_ranks(settings)) is None:
            return self
        gap = (ranking[-sure][0], b"") if len(ranking) >= sure else LOWEST
        return self.merge(Coverage(gap=gap, ancestry=format1.Ancestry.SETTLED))


Part = tuple[Coverage, list[Leader]]


def read(connection: sqlite3.Connection, run: Run, best: Rank) -> Part:
    """An id may be listed more than once."""
    coverage = Coverage(gap=format1.gap(connection, run.archive, best) or LOWEST, ancestry=format1.ancestry(connection))
    ranks: list[Rank] = meta.get(connection, FORMAT_2, list[Rank]) or []
    leaders = [(score, id, 0, Retention.LEADER) for score, id in ranks]
    for more_coverage, more in meta.items(connection, PREFIX, Part).values():
        coverage = coverage.merge(more_coverage)
        leaders += more
    return coverage, leaders


def write(connection: sqlite3.Connection, number: int, part: Part) -> bool:
    """Part 0 is the whole index, and replaces all that `read` has read."""
    for key in () if number else (*meta.keys(connection, PREFIX), FORMAT_2, format1.BAR):
        meta.delete(connection, key)
    meta.put(connection, f"{PREFIX}{number}", part)
    return True
