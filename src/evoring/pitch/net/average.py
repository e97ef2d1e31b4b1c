"""Several networks as one model, which predicts the mean of their predictions."""

from collections.abc import Sequence
from typing import Self, TypeAlias

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Ints
from evoring.pitch.net.network import Network


class Average:
    def __init__(self, members: Sequence[Network]) -> None:
        self.members = members
        units = {name: unit for member in members for name, unit in member.task.units.items()}
        self.task = msgspec.structs.replace(members[0].task, units=units)
        self.inputs = tuple(dict.fromkeys(name for member in members for name in member.inputs))

    def columns(self, member: Network) -> list[int]:
        return [self.inputs.index(name) for name in member.inputs]

    def change_at(self, rows: Floats, channels: Sequence[str], starts: Ints, length: int) -> Floats:
        """As `Network.change_at`. A member that came from another run has its own `change_spread`."""
        changes = [each.change_at(rows, channels, starts, length) * each.task.change_spread for each in self.members]
        return np.asarray(np.mean(changes, axis=0) / self.task.change_spread)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode([member.encode() for member in self.members])

    @classmethod
    def decode(cls, data: bytes) -> Self:
        try:
            first, *others = msgspec.msgpack.decode(data, type=list[bytes])
        except ValueError as error:
            raise InvalidInput(f"these are not the weights of an average of pitch networks: {error}") from None
        return cls([Network.decode(each) for each in (first, *others)])


Model: TypeAlias = Network | Average


def change(model: Model, windows: Floats) -> Floats:
    """As `change_at`, of raw [time, window, input]."""
    length, count, inputs = windows.shape
    rows = windows.transpose(1, 0, 2).reshape(-1, inputs)
    return model.change_at(rows, model.inputs, np.arange(count) * length, length)
