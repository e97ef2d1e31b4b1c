"""The *elites* of a set of results: its Pareto front, and the best of each niche.

Like the top K, both obey `keep(keep(A) | B) == keep(A | B)`, since each is the set of maxima of a fixed partial order.
So results may arrive in any order and any number of times, and a set that is out of date can only admit too much.

The front is thinned on a fixed grid. One result *covers* another if it is no worse in the first objective, exactly, and
lies in no worse a step of each other objective. The steps are those of a float with a short mantissa, so they need no
scale: each doubling of a value has `2 ** GRID_BITS` of them. Ties go by the exact objectives in their order, and then
by id, so no result that was ever added dominates a member. See journal/elites.md.
"""

import struct
from collections.abc import Sequence

from evoring.model.candidate import ID_BYTES
from evoring.model.maxima import Maxima, Point
from evoring.model.record import Traits

GRID_BITS = {2: 8, 3: 5, 4: 3}  # by the number of objectives

Cell = tuple[int, ...]

_HEAD_BYTES = 2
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


def resolution(objectives: int) -> float:
    """The widest step of the grid, as a share of the values in it."""
    return 0.5 ** GRID_BITS[objectives]


class Elites:
    """Results are given by their score, their id and their packed traits. An id must be discarded before it returns."""

    def __init__(self, signs: Sequence[float]) -> None:
        """An objective times its sign is better when higher. There is no front with fewer than two."""
        self.front: dict[bytes, Point] = {}  # by id
        self.niches: dict[bytes, Cell] = {}  # likewise
        self._signs = signs
        self._shift = 52 - GRID_BITS.get(len(signs), 0)
        self._maxima = Maxima(len(signs))
        self._cells: dict[Cell, int] = {}  # the standing of each one's best

    def __contains__(self, id: bytes) -> bool:
        return id in self.niches or id in self.front

    def __bool__(self) -> bool:
        return bool(self.niches or self.front)

    def would_keep(self, score: float, id: bytes, traits: bytes) -> bool:
        """Whether it is a member, or would become one."""
        if not traits:
            return False
        point, cell = self._place(score, id, traits)
        if cell and point[0] >= self._cells.get(cell, 0):
            return True
        return len(point) > 1 and (self.front.get(id) == point or not self._maxima.covers(point))

    def add(self, score: float, id: bytes, traits: bytes) -> list[bytes]:
        """Returns the ids that are members no longer."""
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
        return [each for each in dict.fromkeys(beaten) if each not in self]

    def discard(self, id: bytes) -> None:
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
        standing = (standing << 1 | traits.is_repeat) << 8 * ID_BYTES | int.from_bytes(id)
        return (standing, *[value >> self._shift for value in others]), traits.niche


def _ordered(value: float) -> int:
    """A positive integer that sorts as the float does. A magnitude's step is the same for either sign."""
    magnitude = int.from_bytes(struct.pack(">d", abs(value)))
    return _SIGN_BIT + magnitude if value >= 0 else _SIGN_BIT - 1 - magnitude


def _id_in(standing: int) -> bytes:
    return (standing & (1 << 8 * ID_BYTES) - 1).to_bytes(ID_BYTES)
