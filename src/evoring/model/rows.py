"""The history's rows: one by one for readers, and in blocks of columns as peers write them."""

import itertools
from collections.abc import Iterator
from typing import Any, Literal, TypeVar

import msgspec

from evoring.model.candidate import Metrics
from evoring.model.gaps import NO_SESSION

T = TypeVar("T")
Outcome = Literal["ok", "failed", "infeasible", "pruned", "duplicate"]
Purpose = Literal["search", "submit", "check", "import", "inherited", "breed"]  # "breed": paid for, and not evaluated


class Evaluation(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    peer: int
    number: int  # that peer's count of evaluations; a restart from an older state repeats some. 0 for a check
    id: str
    time: float  # when it began: Unix seconds, by that peer's clock
    cost_s: float
    parents: tuple[str, ...]
    structure_json: msgspec.Raw = msgspec.field(name="structure")
    fitness: float | None = None
    metrics: Metrics = {}
    lineage: str = ""  # of a result
    outcome: Outcome = "ok"
    error: str | None = None
    purpose: Purpose = "search"  # a check repeats an evaluation, to verify that the peers' fitness functions agree
    session: int = NO_SESSION
    place: int = 0  # that session's count
    objectives: tuple[float, ...] = ()
    niche: tuple[int, ...] = ()
    violation: float = 0.0
    blob: str = ""  # the name of its weights, if they are a file
    cost: float = 0.0  # of breeding and evaluating it, as the problem reported that
    notes: dict[str, Any] = {}

    @property
    def structure(self) -> object:
        return msgspec.json.decode(self.structure_json)


class Stretch(msgspec.Struct, array_like=True, gc=False):
    """Rows of one purpose, whose numbers and places are consecutive or all 0."""

    peer: int
    session: int
    purpose: Purpose
    number: int  # of the first row
    place: int
    rows: int


class Block(msgspec.Struct, omit_defaults=True, gc=False):
    """A list has an item for each row. A dictionary has one for some rows, by their offsets."""

    stretches: list[Stretch] = []
    ids: list[bytes] = []
    began_ms: list[int] = []
    cost_us: list[int] = []
    structures: list[bytes] = []
    fitness: list[float | None] = []
    lineages: list[str] = []
    parent_counts: list[int] = []
    parents: list[bytes] = []  # so many for each row
    metrics: dict[int, Metrics] = {}
    outcomes: dict[int, Outcome] = {}
    errors: dict[int, str] = {}
    objectives: dict[int, tuple[float, ...]] = {}
    niches: dict[int, tuple[int, ...]] = {}
    violations: dict[int, float] = {}
    blobs: dict[int, str] = {}
    costs: dict[int, float] = {}
    notes: dict[int, dict[str, Any]] = {}

    def add_stretch(self, new: Stretch) -> None:
        if self.stretches and (last := self.stretches[-1]).number and last.number + last.rows == new.number:
            follows = last.peer, last.session, last.purpose, last.place and last.place + last.rows
            if follows == (new.peer, new.session, new.purpose, new.place):
                last.rows += new.rows
                return
        self.stretches.append(new)

    def extend(self, other: "Block") -> None:
        before = len(self.ids)
        for stretch in other.stretches:
            self.add_stretch(stretch)
        for name in self.__struct_fields__[1:]:
            if isinstance(column := getattr(other, name), list):
                getattr(self, name).extend(column)
            elif column:
                getattr(self, name).update({before + offset: each for offset, each in column.items()})

    def encode(self) -> bytes:
        """Parents and lineages recur, so each is spelt once, and a compressor need not search for them."""
        rest = msgspec.structs.replace(self, parents=[], lineages=[])
        return _encode((rest, *_indexed(self.parents), *_indexed(self.lineages)))

    @staticmethod
    def decode(encoded: bytes) -> "Block":
        block, parents, parent_indexes, lineages, lineage_indexes = _decode(encoded)
        block.parents = list(map(parents.__getitem__, parent_indexes))
        block.lineages = list(map(lineages.__getitem__, lineage_indexes))
        return block

    def rows(self) -> list[Evaluation]:
        offsets, parents = range(len(self.ids)), map(bytes.hex, self.parents)

        def sparse(column: dict[int, T], default: T) -> Iterator[T]:
            return map(column.get, offsets, itertools.repeat(default)) if column else itertools.repeat(default)

        def alike(field: str) -> Iterator[Any]:
            return _chained(itertools.repeat(getattr(each, field), each.rows) for each in self.stretches)

        def counting(field: str) -> Iterator[int]:
            firsts = ((getattr(each, field), each.rows) for each in self.stretches)
            return _chained(range(first, first + rows) if first else [0] * rows for first, rows in firsts)

        columns: list[Any] = [
            alike("peer"),
            counting("number"),
            map(bytes.hex, self.ids),
            [each / 1e3 for each in self.began_ms],
            [each / 1e6 for each in self.cost_us],
            map(tuple, map(itertools.islice, itertools.repeat(parents), self.parent_counts)),
            map(msgspec.Raw, self.structures),
            self.fitness,
            [self.metrics.get(offset) or {} for offset in offsets],
            self.lineages,
            sparse(self.outcomes, "ok"),
            map(self.errors.get, offsets),
            alike("purpose"),
            alike("session"),
            counting("place"),
            sparse(self.objectives, ()),
            sparse(self.niches, ()),
            sparse(self.violations, 0.0),
            sparse(self.blobs, ""),
            sparse(self.costs, 0.0),
            [self.notes.get(offset) or {} for offset in offsets],
        ]
        return list(map(Evaluation, *columns))


def _indexed(column: list[T]) -> tuple[list[T], list[int]]:
    indexes: dict[T, int] = {}
    coded = [indexes.setdefault(each, len(indexes)) for each in column]
    return list(indexes), coded


_chained = itertools.chain.from_iterable
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(tuple[Block, list[bytes], list[int], list[str], list[int]]).decode
