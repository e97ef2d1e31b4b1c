"""What the next child is expected to cost, so that those under way count against `stop.cost` before they are paid for.

A price follows a dearer child at once, and cheaper ones slowly. One that is too high only leaves some of this peer's
share for the next sharing. All figures are in millionths.
"""

import math
from collections.abc import Iterable

import msgspec

from evoring.model.costs import millionths

FALLS_WITHIN = 16  # children


class Prices(msgspec.Struct, array_like=True):
    """None until this peer has seen one."""

    breeding: int | None = None  # from parents
    evaluation: int | None = None

    @property
    def of_a_child(self) -> int:
        return (self.breeding or 0) + (self.evaluation or 0)

    def note_breeding(self, costs: Iterable[float]) -> None:
        self.breeding = _following(self.breeding, costs)

    def note_evaluations(self, costs: Iterable[float]) -> None:
        self.evaluation = _following(self.evaluation, costs)

    def owed(self, breeding: int, children: int, price: int) -> int:
        """For so many that are being bred and so many that have been, if a whole child costs at least that price."""
        price = max(price, self.of_a_child)
        return breeding * price + children * (price if self.evaluation is None else self.evaluation)

    def unpriced(self, breeding: int, children: int) -> int:
        """How many of those lack a price."""
        return breeding + children if self.evaluation is None else breeding if self.breeding is None else 0

    def most_unpriced(self, slots: int) -> float:
        """The first evaluations may take hours, so every evaluator gets one."""
        return slots if self.evaluation is None else 1 if self.breeding is None else math.inf


def _following(price: int | None, costs: Iterable[float]) -> int:
    dearest = millionths(max(costs, default=0.0))
    return max(dearest, (price or 0) + (dearest - (price or 0)) // FALLS_WITHIN)
