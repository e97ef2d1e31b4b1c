"""A network: its weights and its output.

Its encoding holds the design, the scaling and the task too. So a candidate's weights are usable with no flights
at hand, and a child can inherit them in a run on other flights.
"""

import math
from collections.abc import Sequence
from typing import Literal, Self

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Ints
from evoring.pitch.kernel import calls
from evoring.pitch.net.cells import CELLS
from evoring.pitch.net.design import Design, Scale, Task


class _Encoded(msgspec.Struct, frozen=True):
    version: Literal[1]
    design: Design
    scales: list[Scale]
    task: Task
    weights: bytes  # little-endian float32, in the order of Design.shapes


class Network:
    def __init__(self, design: Design, scales: list[Scale], task: Task, flat: Floats | None = None) -> None:
        self.design = Design(design.inputs, design.lags, design.layers, design.clip)
        self.inputs = design.inputs
        self.scales = scales
        self.task = task
        self.flat = np.zeros(design.weight_count, np.float32) if flat is None else flat
        self.weights = self.named(self.flat)
        self.scaling = np.array([msgspec.structs.astuple(scale) for scale in scales], self.flat.dtype)

    @property
    def periods(self) -> dict[int, float]:
        """Of the inputs that go round, by their places."""
        task = self.task
        return {at: task.period for at, name in enumerate(self.inputs) if name == task.target} if task.period else {}

    def named(self, flat: Floats) -> dict[str, Floats]:
        """Views of a vector that is laid out like the weights."""
        views, start = {}, 0
        for name, shape in self.design.shapes.items():
            views[name] = flat[start : start + math.prod(shape)].reshape(shape)
            start += math.prod(shape)
        return views

    def encode(self) -> bytes:
        weights = self.flat.astype("<f4").tobytes()
        return msgspec.msgpack.encode(_Encoded(1, self.design, self.scales, self.task, weights))

    @classmethod
    def decode(cls, data: bytes) -> Self:
        try:
            found = msgspec.msgpack.decode(data, type=_Encoded)
        except msgspec.DecodeError as error:
            raise InvalidInput(f"these are not the weights of a pitch network: {error}") from None
        if len(found.weights) != 4 * found.design.weight_count or len(found.scales) != len(found.design.inputs):
            raise InvalidInput("these weights do not fit the network's design")
        return cls(found.design, found.scales, found.task, np.frombuffer(found.weights, "<f4").astype(np.float32))

    def for_kernel(self, rows: Floats, channels: Sequence[str]) -> tuple[calls.Design, calls.Rows]:
        """The network, and where it finds its inputs in rows of these channels."""
        design, periods = self.design, self.periods
        layers = [(CELLS[layer.cell].gates, layer.size) for layer in design.layers]
        scaling = np.column_stack([self.scaling, [periods.get(at, 0) for at in range(len(self.inputs))]])
        columns = [channels.index(name) for name in self.inputs]
        return calls.Design(len(columns), design.lags, layers, design.clip, scaling, self.flat), calls.Rows(
            rows, columns
        )

    def change_at(self, rows: Floats, channels: Sequence[str], starts: Ints, length: int) -> Floats:
        """The predicted change of the target, [time, window], in units of the task's `change_spread`.

        `rows` is raw [row, channel], and each window begins at one of `starts`.
        """
        return calls.predict(*self.for_kernel(rows, channels), starts, length)
