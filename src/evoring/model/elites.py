"""The *elites* of a set of results: its Pareto front, and the best of each niche.

Like the top K, both obey `keep(keep(A) | B) == keep(A | B)`, since each is the set of maxima of a fixed partial order.
So results may arrive in any order and any number of times, and a set that is out of date can only admit too much.

The front is thinned on a fixed grid. One result *covers* another if it is no worse in the first objective, exactly, and
lies in no worse a step of each other objective. The steps are those of a float with a short mantissa, so they need no
scale: each doubling of a value has `2 ** GRID_BITS` of them. Ties go by the exact objectives in their order, and then
by id, so no result that was ever added dominates a member. An objective may be given steps of one size instead.
See journal/elites.md.

A structure that is evaluated twice may have two results, of which neither covers the other. Its id names only the
better (P3), and dropping the other would make a front or a niche worse. So that one stays as a *repeat*, under an id of
its own. A repeat can be an elite, and nothing else.
"""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from evoring.model.candidate import ID_BYTES, Result, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.maxima import Maxima, Point
from evoring.model.record import Record, Traits, seal
from evoring.model.search import ProblemSettings

GRID_BITS = {2: 10, 3: 5, 4: 3}  # by the number of objectives

FEW_STEPS = 10

Cell = tuple[int, ...]
Kind = Literal["front", "niches"]
Order = tuple[tuple[float, bytes], int]  # a result's precedence, and its checksum

_HEAD_BYTES = 2
_MOST_STEPS = 2**53
_KEY_BYTES = 8  # the start of an id, which decides its holders
_SIGN_BIT = 1 << 63


def pack(traits: Traits | None) -> bytes:
    """The form in which labels carry traits. It is empty for a result that can be no elite."""
    if traits is None or traits.violation > 0 or not (traits.objectives or traits.niche):
        return b""
    layout = f"<?B{len(traits.objectives)}d{len(traits.niche)}I"
    return struct.pack(layout, traits.is_repeat, len(traits.objectives), *traits.objectives, *traits.niche)


def unpack(packed: bytes) -> Traits:
    count = packed[1]
    values = struct.unpack_from(f"<{count}d{(len(packed) - _HEAD_BYTES) // 4 - 2 * count}I", packed, _HEAD_BYTES)
    return Traits(values[:count], values[count:], 0.0, is_repeat(packed))


def is_repeat(packed: bytes) -> bool:
    return packed.startswith(b"\x01")


def precedence(score: float, traits: bytes) -> tuple[float, bytes]:
    """How good one of a structure's results is. Equal ones have the same place in every list."""
    return score, traits


def order_of(record: Record, sign: float) -> Order:
    """The one order of a structure's results, of which its id names the highest. Their contents break ties."""
    return precedence(record.fitness * sign, pack(record.traits)), record.checksum


def as_repeat(score: float, id: bytes, traits: bytes) -> tuple[bytes, bytes]:
    """Gives the repeat's id and its traits, which are the same wherever they are computed."""
    return id[:_KEY_BYTES] + _fingerprint(score, id, traits), b"\x01" + traits[1:]


def repeat_of(record: Record, sign: float) -> Record:
    return _renamed(record, as_repeat(record.fitness * sign, record.id, pack(record.traits))[0], is_repeat=True)


def original_of(repeat: Record) -> Record:
    return _renamed(repeat, structure_id(repeat.without_weights().structure), is_repeat=False)


def _renamed(record: Record, id: bytes, is_repeat: bool) -> Record:
    body = record.open()
    assert body.traits
    result, traits = Result(record.fitness, body.weights, body.metrics), replace(body.traits, is_repeat=is_repeat)
    return seal(id, body.structure, body.parents, result, body.origin, traits, body.bundle)


def resolution(problem: ProblemSettings, kind: Kind) -> float:
    """The widest step of a front's grid, as a share of its values. Raises InvalidInput if the run lacks that kind."""
    if kind == "front" and len(problem.signs) < 2:
        raise InvalidInput("this run has no front, since it has one objective; `problem.objectives` names several")
    if kind == "niches" and not problem.niches:
        raise InvalidInput("this run has no niches; `problem.niches` gives the shape of their grid")
    return 0.5 ** GRID_BITS[len(problem.signs)] if kind == "front" else 0.0


def too_coarse(problem: ProblemSettings, front: Sequence[Sequence[float]]) -> tuple[str, ...]:
    """The objectives in which a front spans so few relative steps that the grid may hide a trade-off."""
    share = FEW_STEPS * 0.5 ** GRID_BITS.get(len(problem.signs), 0)
    columns = list(zip(problem.objectives, zip(*front, strict=True), strict=False))[1:]
    narrow = (name for name, values in columns if max(values) - min(values) < share * min(map(abs, values)))
    return tuple(name for name in narrow if name not in problem.steps)


class Elites:
    """Keeps the elites of the results that are added.

    A result is given by its score, its id and its packed traits. An id must be discarded before it is added again.
    """

    def __init__(self, signs: Sequence[float], steps: Sequence[float] = ()) -> None:
        """An objective times its sign is better when higher. There is no front with fewer than two."""
        self.front: dict[bytes, Point] = {}  # by id
        self.niches: dict[bytes, Cell] = {}  # likewise
        self.digest = 0  # of all members
        self._fingerprints: dict[bytes, int] = {}
        self._signs = signs
        self._steps = [(axis, step) for axis, step in enumerate(steps) if step]
        self._shift = 52 - GRID_BITS.get(len(signs), 0)
        self._maxima = Maxima(len(signs))
        self._cells: dict[Cell, int] = {}  # the standing of each one's best

    def __contains__(self, id: bytes) -> bool:
        return id in self.niches or id in self.front

    def __bool__(self) -> bool:
        return bool(self.niches or self.front)

    def would_keep(self, score: float, id: bytes, traits: bytes) -> bool:
        """Whether this result is a member, or would become one."""
        if not (traits and self):
            return bool(traits)
        point, cell = self._place(score, id, traits)
        if cell and point[0] >= self._cells.get(cell, 0):
            return True
        return len(point) > 1 and (self.front.get(id) == point or not self._maxima.covers(point))

    def add(self, score: float, id: bytes, traits: bytes) -> list[bytes]:
        """Offers a result, and returns the ids that are members no longer."""
        if not traits or id in self:
            return []
        (point, cell), beaten = self._place(score, id, traits), []
        if cell and point[0] > (before := self._cells.get(cell, 0)):
            self._cells[cell], self.niches[id] = point[0], cell
            if before:
                beaten.append(_id_in(before))
                del self.niches[beaten[-1]]
        if len(point) > 1 and not self._maxima.covers(point):
            self.front[id] = point
            for covered in self._maxima.add(point):
                beaten.append(_id_in(covered[0]))
                del self.front[beaten[-1]]
        if id in self:
            self._fingerprints[id] = int.from_bytes(_fingerprint(score, id, traits))
            self.digest ^= self._fingerprints[id]
        gone = [each for each in dict.fromkeys(beaten) if each not in self]
        for each in gone:
            self.discard(each)
        return gone

    def discard(self, id: bytes) -> None:
        self.digest ^= self._fingerprints.pop(id, 0)
        if id in self.niches:
            del self._cells[self.niches.pop(id)]
        if id in self.front:
            self._maxima.remove(self.front.pop(id))

    def _place(self, score: float, id: bytes, packed: bytes) -> tuple[Point, Cell]:
        """A point's first coordinate is the result's *standing*, a total order that begins with the score."""
        traits, standing = unpack(packed), _ordered(score)
        others = [_ordered(value * sign) for value, sign in zip(traits.objectives[1:], self._signs[1:], strict=False)]
        for value in others:
            standing = standing << 64 | value
        # Ties go first by what a result shares with its repeat, so becoming one changes no tie with a third.
        standing = (standing << 8 * _KEY_BYTES | int.from_bytes(id[:_KEY_BYTES])) << 32 | zlib.crc32(packed[1:])
        standing = (standing << 1 | traits.is_repeat) << 8 * ID_BYTES | int.from_bytes(id)
        point = [standing, *[value >> self._shift for value in others]]
        for axis, step in self._steps if others else ():
            steps = max(-_MOST_STEPS, min(traits.objectives[axis] * self._signs[axis] / step, _MOST_STEPS))
            point[axis] = _MOST_STEPS + round(steps)
        return tuple(point), traits.niche


def _ordered(value: float) -> int:
    """A positive integer that sorts as the float does. A magnitude's step is the same for either sign."""
    magnitude = int.from_bytes(struct.pack(">d", abs(value)))
    return _SIGN_BIT + magnitude if value >= 0 else _SIGN_BIT - 1 - magnitude


def _fingerprint(score: float, id: bytes, traits: bytes) -> bytes:
    """A hash of a result, which its repeat shares."""
    return hashlib.blake2b(struct.pack("<d", score + 0.0) + id[:_KEY_BYTES] + traits[1:], digest_size=8).digest()


def _id_in(standing: int) -> bytes:
    return (standing & (1 << 8 * ID_BYTES) - 1).to_bytes(ID_BYTES)
