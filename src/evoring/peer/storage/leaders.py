"""The index of the leaders on this disk: a log of parts that merge in any order, so a lost part only makes it older."""

import math
import sqlite3
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec

from evoring.model import elites
from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention

PREFIX = "index/"
PROOF = "edition"

Rank = tuple[float, bytes]  # score, id
LOWEST: Rank = (-math.inf, b"")
Lack = bool | Literal["front"]  # whether elites may be missing, or only members of the front


class Label(NamedTuple):
    score: float
    id: bytes
    size_bytes: int
    retention: Retention
    traits: bytes = b""  # as `elites.pack` gives them

    @property
    def is_archived(self) -> bool:
        return self.retention == Retention.ARCHIVED

    @property
    def is_repeat(self) -> bool:
        return elites.is_repeat(self.traits)

    @property
    def precedence(self) -> tuple[float, bytes]:
        return elites.precedence(self.score, self.traits)

    def outdoes(self, other: "Label") -> bool:
        """Whether this is the one of two results of a structure that its id names."""
        return self.precedence > other.precedence

    def retention_for(self, other: "Label") -> Retention:
        return self.retention.passed_on(self.precedence == other.precedence)

    def as_repeat(self) -> "Label":
        id, traits = elites.as_repeat(self.score, self.id, self.traits)
        return Label(self.score, id, self.size_bytes, Retention.LEADER, traits)

    def is_a_repeat_beside(self, other: "Label | None") -> bool:
        return other is not None and self.traits not in (b"", other.traits) and other.outdoes(self)

    def is_lacked_by(self, kept: elites.Elites) -> bool:
        return self.id not in kept and kept.would_keep(self.score, self.id, self.traits)

    def leads(self, floor: Rank, among: elites.Elites) -> bool:
        """The rule of what is kept. With an earlier floor or earlier elites it can only admit too much."""
        if not self.traits:
            return self >= floor
        return (self >= floor and not self.is_repeat) or among.would_keep(self.score, self.id, self.traits)


class Edition(msgspec.Struct, array_like=True, frozen=True):
    """Names what has been published of the elites (see `archive/editions.py`). Editions merge in any order."""

    recoveries: int = 0  # so that the numbers of a generation that was given up count for nothing
    number: int = 0
    digests: tuple[int, ...] = ()  # more than one if several peers have published this number

    def merge(self, other: "Edition") -> "Edition":
        if (mine := (self.recoveries, self.number)) != (theirs := (other.recoveries, other.number)):
            return self if mine > theirs else other
        return self if self == other else Edition(*mine, tuple(sorted({*self.digests, *other.digests})))

    def includes(self, other: "Edition") -> bool:
        return self.merge(other) == self


Proof = tuple[Edition, int]  # any index whose elites have had this digest covers that edition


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
    lacks_elites: Lack = False  # an earlier run had some that were lost, or thinned by other steps

    def merge(self, other: "Coverage") -> "Coverage":
        return Coverage(
            self.is_built or other.is_built,
            max(self.gap, other.gap),
            max(self.most_segments, other.most_segments),
            min(self.sure_ranks, other.sure_ranks) or max(self.sure_ranks, other.sure_ranks),
            self.is_settled or other.is_settled,
            other.lacks_elites is True or self.lacks_elites or other.lacks_elites,
        )

    def settled(self, ranking: Sequence[Label]) -> "Coverage":
        """Turns `sure_ranks` into a gap. No one disk can, since it takes the whole ranking, which is worst first."""
        if self.is_settled or not self.sure_ranks:
            return self
        gap = (ranking[-self.sure_ranks][0], b"") if len(ranking) >= self.sure_ranks else LOWEST
        return self.merge(Coverage(gap=gap, is_settled=True))


Part = tuple[Coverage, list[Label]]


def read(connection: sqlite3.Connection) -> Part:
    """An id may be listed more than once."""
    coverage, leaders = Coverage(), list[Label]()
    for more_coverage, more in meta.items(connection, PREFIX, Part).values():
        coverage = coverage.merge(more_coverage)
        leaders += more
    return coverage, leaders


def read_proof(connection: sqlite3.Connection) -> Proof | None:
    proof: Proof | None = meta.get(connection, PROOF, Proof)
    return proof


def add_coverage(connection: sqlite3.Connection, coverage: Coverage) -> None:
    """For a peer that has not loaded the index."""
    meta.put(connection, f"{PREFIX}coverage", (read(connection)[0].merge(coverage), []))


def write(connection: sqlite3.Connection, number: int, part: Part, proof: Proof | None = None) -> bool:
    """Part 0 is the whole index, and replaces all that `read` has read."""
    for key in () if number else meta.keys(connection, PREFIX):
        meta.delete(connection, key)
    meta.put(connection, f"{PREFIX}{number}", part)
    if proof:
        meta.put(connection, PROOF, proof)
    return True
