"""What a problem says that its work has cost, in a unit of its own. The ring adds up millionths, which is exact."""

import math
import reprlib
from typing import Any, SupportsFloat

import msgspec

from evoring.model import limits
from evoring.model.errors import InvalidInput

PER_UNIT = 1_000_000
MOST = 2**63 - 1  # at which a sum stays


class Receipt(msgspec.Struct, array_like=True, frozen=True):
    """It goes with a *paid* child, which is one that a breeder has made, or that `breed` gave as a `Child`."""

    cost: float = 0.0
    notes: dict[str, Any] = {}


def millionths(cost: float) -> int:
    return max(1, round(cost * PER_UNIT)) if cost else 0


def checked_cost(cost: object) -> float:
    if isinstance(cost, SupportsFloat) and not getattr(cost, "ndim", 0) and 0 <= (number := float(cost)) <= limits.COST:
        return number + 0.0
    advice = "; use a larger unit" * (isinstance(cost, int | float) and limits.COST < cost < math.inf)
    raise InvalidInput(f"a cost must be a number from 0 to {limits.COST:,}, not {reprlib.repr(cost)}{advice}")
