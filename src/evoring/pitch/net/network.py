"""A network: its weights, its output and its gradient.

Its encoding holds the design, the scaling and the task too. So a candidate's weights are usable with no flights
at hand, and a child can inherit them in a run on other flights.
"""

import math
from typing import Literal, Self

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Mask
from evoring.pitch.net.cells import CELLS, Backward
from evoring.pitch.net.design import Design, Scale, Task, features

HUBER = 4.0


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

    def features(self, rows: Floats) -> Floats:
        return features(rows, self.scaling, self.design.lags, self.design.clip, self.periods)

    def signals(self, rows: Floats) -> list[Floats]:
        """What the readout sees of raw [time, batch, input]: the features, then each layer's output."""
        return self._forward(self.features(rows))[0]

    def change(self, rows: Floats) -> Floats:
        """The predicted change of the target, [time, batch], in units of the task's `change_spread`."""
        return self._read_out(self.signals(rows))

    def gradient(self, seen: Floats, wanted: Floats, scored: Mask) -> tuple[float, Floats]:
        """The mean loss of `change` over the scored rows of these features, and its gradient.

        The loss is the squared error up to HUBER and linear beyond: a few jolts hold most of a real flight's
        squared error, and a network must not learn them by heart.
        """
        signals, traces = self._forward(seen)
        error = (self._read_out(signals) - wanted) * scored
        count = int(scored.sum())
        bounded = np.clip(error, -HUBER, HUBER)
        d_change = bounded * (2 / count)
        flat = np.empty_like(self.flat)
        gradient = self.named(flat)
        gradient["readout"][:-1] = np.concatenate([d_change.ravel() @ _flat(signal) for signal in signals])
        gradient["readout"][-1] = d_change.sum()
        readouts = self._readouts()
        from_above: Floats | float = 0.0
        for index, (states, backward) in reversed(list(enumerate(traces))):
            d_drive, d_echo = backward(readouts[index + 1][:, None] * d_change[:, None, :] + from_above)
            for name, value in (
                ("input", (d_drive @ signals[index]).sum(axis=0)),
                ("recurrent", (d_echo @ states[:-1].transpose(0, 2, 1)).sum(axis=0)),
                ("bias", d_drive.sum(axis=0).sum(axis=1)),
            ):
                gradient[f"{name}_{index}"].reshape(value.shape)[:] = value
            if index:
                from_above = _flat(self.weights[f"input_{index}"]).T @ d_drive
        return float((bounded * (2 * error - bounded)).sum() / count), flat

    def _forward(self, seen: Floats) -> tuple[list[Floats], list[tuple[Floats, Backward]]]:
        signals, traces = [seen], []
        for index, layer in enumerate(self.design.layers):
            drive = _flat(self.weights[f"input_{index}"]) @ signals[-1].transpose(0, 2, 1)
            drive += self.weights[f"bias_{index}"].reshape(-1, 1)
            states, backward = CELLS[layer.cell].run(drive, _flat(self.weights[f"recurrent_{index}"]))
            signals.append(np.ascontiguousarray(states[1:].transpose(0, 2, 1)))
            traces.append((states, backward))
        return signals, traces

    def _readouts(self) -> list[Floats]:
        return np.split(self.weights["readout"], np.cumsum(self.design.widths))

    def _read_out(self, signals: list[Floats]) -> Floats:
        *parts, bias = self._readouts()
        total = sum((_flat(signal) @ part for signal, part in zip(signals, parts, strict=True)), bias)
        return total.reshape(signals[0].shape[:2])


def _flat(values: Floats) -> Floats:
    return values.reshape(-1, values.shape[-1])
