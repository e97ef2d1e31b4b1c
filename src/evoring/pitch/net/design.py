"""The shape of a network, and how its inputs are scaled."""

import math
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from evoring.pitch.arrays import Floats
from evoring.pitch.net.cells import CELLS, CellName

MAX_LAGS = 8
MAX_LAYERS = 3
MAX_UNITS = 128
MAX_INPUTS = 128
LEVEL_GAIN = 4.0
SAME_RATE = 1.03  # 24 and 25 rows a second differ by more
TO_TWO_DIGITS = 1.055  # networks of earlier releases hold their step so
ROUGHLY = 1.25


class Layer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    cell: CellName
    size: Annotated[int, Meta(ge=1, le=MAX_UNITS)]


class Design(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each input gives its level and its last `lags` differences. A linear readout sees these and every layer."""

    inputs: Annotated[tuple[str, ...], Meta(min_length=1, max_length=MAX_INPUTS)]
    lags: Annotated[int, Meta(ge=0, le=MAX_LAGS)]
    layers: Annotated[tuple[Layer, ...], Meta(max_length=MAX_LAYERS)]
    # In standard deviations. A heading that wraps round or a sensor's spike must not swamp the rest.
    clip: Annotated[float, Meta(ge=1, le=100)] = 4.0

    @property
    def widths(self) -> list[int]:
        """Of the features, then of each layer."""
        return [len(self.inputs) * (1 + self.lags), *(layer.size for layer in self.layers)]

    @property
    def gains(self) -> Floats:
        """Training treats each feature as if it were this much larger.

        A level's spread comes from the whole flight, ground included, and what matters is a small part of that.
        """
        return np.repeat(np.array([LEVEL_GAIN, *[1] * self.lags], np.float32), len(self.inputs))

    @property
    def shapes(self) -> dict[str, tuple[int, ...]]:
        shapes: dict[str, tuple[int, ...]] = {}
        for index, (layer, width) in enumerate(zip(self.layers, self.widths, strict=False)):
            gates = CELLS[layer.cell].gates
            shapes[f"input_{index}"] = (gates, layer.size, width)
            shapes[f"recurrent_{index}"] = (gates, layer.size, layer.size)
            shapes[f"bias_{index}"] = (gates, layer.size)
        return shapes | {"readout": (sum(self.widths) + 1,)}  # the last is its bias

    @property
    def weight_count(self) -> int:
        return sum(math.prod(shape) for shape in self.shapes.values())


class Scale(msgspec.Struct, frozen=True, array_like=True):
    """One channel over the training flights."""

    mean: float
    spread: float
    step_spread: float  # of the difference between a row and the one before


class Task(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a network predicts: `target`, `horizon` rows ahead, as a change in units of `change_spread`."""

    target: str
    horizon: int
    change_spread: float
    step_s: float | None  # between rows, if the logs tell
    units: dict[str, str] = {}  # of the channels whose logs state one
    period: float | None = None  # a whole turn, if the target goes round

    def of(self, inputs: tuple[str, ...]) -> "Task":
        """With the units of these channels alone."""
        return msgspec.structs.replace(self, units={name: self.units[name] for name in inputs if name in self.units})


def same_rate(step_s: float | None, other_s: float | None, within: float = SAME_RATE) -> bool:
    return not (step_s and other_s) or 1 / within < step_s / other_s < within
