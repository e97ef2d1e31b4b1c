"""What a peer and a problem say to each other about a *distribution*, from which a search draws samples.

Its state is a *generation*: a record whose weights only the problem understands. A peer asks for a sample or for the
next generation with an order to breed, whose first parent is the *question* and whose second is the generation.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.msgpack import Decoder

from evoring.model.candidate import ID_BYTES, Candidate, Origin, Result, Structure, structure_id
from evoring.model.record import Bundle, Record, seal

QUESTION = bytes(ID_BYTES)  # the id of each
CENTRE = b"centre"  # the tag of the distribution's own best guess
_MARK = "evoring.generation"
AUTHORS = 32
SHORT_BRANCH = 2  # generations, as an owner may make before it hears of later ones


class _Message(msgspec.Struct, array_like=True, frozen=True, tag=True):
    pass


class Draw(_Message, frozen=True):
    """Asks for a `Sample`."""

    turn: int  # counts this peer's samples of the generation; -1 asks for the centre
    salt: int  # is the same for all those
    place: int = 0  # this peer's, among so many
    peers: int = 1


class Score(NamedTuple):
    age: int  # of its generation, in steps
    tag: bytes
    score: float  # higher is better; a failure has minus infinity
    violation: float


class Advance(_Message, frozen=True):
    """Asks for a `Step`. The parents after the generation are the best of an island."""

    has_generation: bool
    scores: list[Score]
    cores: int
    evaluations: int  # of the ring, of any kind
    seed: int
    worth_s: float = math.inf  # of an evaluation: its time, unless the budget is one of evaluations


class Sample(NamedTuple):
    tag: bytes  # comes back with its score
    structure: Structure


class Terms(msgspec.Struct, frozen=True):
    """What the peers must know of a generation."""

    kind: str  # of its state
    scores: int  # for which the next waits
    share: float = 1.0  # of the children that are samples
    burst: int = 0  # samples that the whole ring draws at once, whatever the share
    group: int = 1  # of samples in a row, which must be of one generation
    ahead: int = 0  # how many children the whole ring may have under way beside a burst, unless it has more cores
    merit: float | None = None  # a score that stands for its recent results
    due: int | None = None  # the ring's evaluations at which the next is made without those scores
    has_centre: bool = False
    members: int = 1  # of an island, that the next is given


class Step(NamedTuple):
    state: bytes  # empty: the generation stays, and only waits for more scores
    terms: Terms
    unused: Sequence[int] = ()  # the places of the scores that it wants again


class Distribution(ABC):
    """A problem's, under the name `distribution`."""

    @abstractmethod
    def sample(self, generation: Candidate, draw: Draw) -> Sample: ...

    @abstractmethod
    def advance(self, generation: Candidate | None, members: Sequence[Candidate], asked: Advance) -> Step: ...


class Header(msgspec.Struct, frozen=True):
    """A generation's structure. It is stored."""

    generation: int  # its step, from 0
    line: list[tuple[int, int]]  # its recent authors, each with its last step here. An author makes a single chain
    terms: Terms

    @property
    def name(self) -> tuple[int, int]:
        return self.line[-1]

    def descends_from(self, author: int, step: int) -> bool:
        return any(author == each and step <= last for each, last in reversed(self.line))

    def beats(self, other: "Header") -> bool:
        """A descendant does. Of two branches the one with the better results does, unless the other is very short."""
        theirs = dict(other.line)
        shared = max((min(step, theirs[author]) for author, step in self.line if author in theirs), default=-1)
        if min(self.generation, other.generation) - shared <= SHORT_BRANCH and self.generation != other.generation:
            return self.generation > other.generation
        return self._standing > other._standing

    @property
    def _standing(self) -> tuple[bool, float, int, int]:
        return self.terms.merit is not None, self.terms.merit or 0.0, self.generation, self.name[0]


class Generation(NamedTuple):
    record: Record
    header: Header

    @classmethod
    def of(cls, record: Record) -> "Generation":
        return cls(record, _decode_header(record.open().structure))

    @classmethod
    def after(cls, last: "Generation | None", author: int, step: Step, sign: float) -> "Generation":
        number, line = (last.header.generation + 1, last.header.line) if last else (0, [])
        line = [*(each for each in line if each[0] != author), (author, number)][-AUTHORS:]
        id, header = structure_id(["generation", author, number]), Header(number, line, step.terms)
        result = Result((step.terms.merit or 0.0) * sign, step.state, {_MARK: number})
        origin = Origin(0, 0.0, "", last.record.lineage if last else id.hex())
        return cls(seal(id, msgspec.json.encode(header), (), result, origin), header)

    def beats(self, other: "Generation | None") -> bool:
        return other is None or self.header.beats(other.header)


class Centre(NamedTuple):
    record: Record
    merit: float | None  # of the distribution, at that time

    @property
    def bundle(self) -> Bundle | None:
        return self.record.bundle

    def outdoes(self, merit: float | None) -> bool:
        return self.merit is not None and (merit is None or self.merit > merit)


def best_of(*records: Record | None) -> Record | None:
    """Of the records of some generations."""
    best = None
    for each in map(Generation.of, filter(None, records)):
        best = each if each.beats(best) else best
    return best.record if best else None


def question(asked: Draw | Advance) -> Record:
    return seal(QUESTION, b"null", (), Result(0.0, msgspec.msgpack.encode(asked)))


def is_ours(generation: Candidate, kind: str) -> bool:
    """A run may have been resumed with another method."""
    return bool(generation.structure["terms"]["kind"] == kind)


def is_a_generation(parent: Candidate) -> bool:
    return _MARK in parent.metrics


decode_question = Decoder[Draw | Advance](Draw | Advance).decode
decode_sample = Decoder(tuple[bytes, bytes]).decode  # the tag, and the structure's JSON
decode_step = Decoder(Step).decode
_decode_header = msgspec.json.Decoder(Header).decode
