"""The maximal points of a set under Pareto dominance, kept up to date one point at a time.

Comparing each new point with all members would be quadratic. So members lie in blocks along a Z-order curve, and each
block knows the corners of its bounding box, which rule out most blocks at once. A point's coordinates are packed into
one integer with a spare bit above each, so that one subtraction compares all of them.
"""

import bisect
from collections.abc import Iterable

Point = tuple[int, ...]  # higher is better. The first coordinate may have any size, and the others `LANE_BITS`

LANE_BITS = 56
BLOCK_POINTS = 96


class _Block:
    def __init__(self, points: dict[int, Point]) -> None:
        self.points = points  # by their packed form
        self.enclose(points.values())

    def enclose(self, points: Iterable[Point]) -> None:
        axes = list(zip(*points, strict=True))
        self.corners = tuple(map(min, axes)), tuple(map(max, axes))
        self.low, self.high = map(_packed, self.corners)


class Maxima:
    def __init__(self, dimensions: int) -> None:
        self._guards = _packed((0, *[1 << LANE_BITS] * (dimensions - 1)))
        self._blocks: list[_Block] = []
        self._starts: list[int] = []  # on the curve, of each block but the first

    def covers(self, point: Point) -> bool:
        """Whether some member is at least as good in every coordinate."""
        guards = self._guards
        offset = guards - _packed(point)
        for block in self._blocks:
            if (difference := block.high + offset) & guards == guards and difference > 0:
                for member in block.points:
                    if (difference := member + offset) & guards == guards and difference > 0:
                        return True
        return False

    def add(self, point: Point) -> list[Point]:
        """Takes a point that no member covers. Removes the members that it covers, and returns them."""
        guards, packed = self._guards, _packed(point)
        raised = packed + guards
        beaten = [
            member
            for block in self._blocks
            if (difference := raised - block.low) & guards == guards and difference > 0
            for key, member in block.points.items()
            if (difference := raised - key) & guards == guards and difference > 0
        ]
        for member in beaten:
            self.remove(member)
        self._insert(packed, point)
        return beaten

    def remove(self, point: Point) -> None:
        place = bisect.bisect(self._starts, _on_the_curve(point))
        del self._blocks[place].points[_packed(point)]
        if not self._blocks[place].points:
            del self._blocks[place], self._starts[max(place - 1, 0) : max(place, 1)]

    def _insert(self, packed: int, point: Point) -> None:
        if not self._blocks:
            self._blocks.append(_Block({packed: point}))
        block = self._blocks[place := bisect.bisect(self._starts, _on_the_curve(point))]
        block.points[packed] = point
        block.enclose((*block.corners, point))
        if len(block.points) > BLOCK_POINTS:
            ordered, half = sorted(block.points.items(), key=lambda each: _on_the_curve(each[1])), BLOCK_POINTS // 2
            self._blocks[place : place + 1] = _Block(dict(ordered[:half])), _Block(dict(ordered[half:]))
            self._starts.insert(place, _on_the_curve(ordered[half][1]))


def _packed(point: Point) -> int:
    packed = 0
    for coordinate in point:
        packed = packed << (LANE_BITS + 1) | coordinate
    return packed


def _on_the_curve(point: Point) -> int:
    """Interleaves the bits of all coordinates but the first, in which no two members agree."""
    base = 2 ** (len(point) - 1)
    return sum(int(f"{coordinate:b}", base) << axis for axis, coordinate in enumerate(point[1:]))
