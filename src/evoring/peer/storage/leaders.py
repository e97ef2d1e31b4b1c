"""The index of the leaders on this disk: a log of parts that merge in any order, so a lost part only makes it older."""

import math
import sqlite3
from collections.abc import Sequence

import msgspec

from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention

PREFIX = "index/"

Rank = tuple[float, bytes]  # score, id
Leader = tuple[float, bytes, int, Retention]  # its rank, and its size in bytes
LOWEST: Rank = (-math.inf, b"")


def just_below(rank: Rank) -> Rank:
    score, id = rank
    return score, (number - 1).to_bytes(len(id)) if (number := int.from_bytes(id)) else b""


class Coverage(msgspec.Struct, array_like=True, frozen=True):
    """What the index can be trusted for. Coverages merge in any order."""

    is_built: bool = False  # from the entries of a poll that reached a holder of every segment
    gap: Rank = LOWEST  # leaders up to this rank may be unknown, since they were dropped
    most_segments: int = 0  # that the ring has had
    sure_ranks: int = 0  # unless 0, results may have been dropped, but each has at least so many better ones
    is_settled: bool = False  # the gap has been raised over all of those

    def merge(self, other: "Coverage") -> "Coverage":
        merged = Coverage(*map(max, msgspec.structs.astuple(self), msgspec.structs.astuple(other)))
        return msgspec.structs.replace(merged, sure_ranks=min(self.sure_ranks, other.sure_ranks) or merged.sure_ranks)

    def settled(self, ranking: Sequence[Leader]) -> "Coverage":
        """Turns `sure_ranks` into a gap. No one disk can, since it takes the whole ranking, which is worst first."""
        if self.is_settled or not self.sure_ranks:
            return self
        gap = (ranking[-self.sure_ranks][0], b"") if len(ranking) >= self.sure_ranks else LOWEST
        return self.merge(Coverage(gap=gap, is_settled=True))


Part = tuple[Coverage, list[Leader]]


def read(connection: sqlite3.Connection) -> Part:
    """An id may be listed more than once."""
    coverage, leaders = Coverage(), list[Leader]()
    for more_coverage, more in meta.items(connection, PREFIX, Part).values():
        coverage = coverage.merge(more_coverage)
        leaders += more
    return coverage, leaders


def add_coverage(connection: sqlite3.Connection, coverage: Coverage) -> None:
    """For a peer that has not loaded the index."""
    meta.put(connection, f"{PREFIX}coverage", (read(connection)[0].merge(coverage), []))


def write(connection: sqlite3.Connection, number: int, part: Part) -> bool:
    """Part 0 is the whole index, and replaces all that `read` has read."""
    for key in () if number else meta.keys(connection, PREFIX):
        meta.delete(connection, key)
    meta.put(connection, f"{PREFIX}{number}", part)
    return True
