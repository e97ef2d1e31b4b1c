"""Several networks as one model, which predicts the mean of their predictions."""

from collections.abc import Sequence
from typing import Self, TypeAlias

import msgspec
import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.net.network import Network


class Average:
    def __init__(self, members: Sequence[Network]) -> None:
        self.members = members
        units = {name: unit for member in members for name, unit in member.task.units.items()}
        self.task = msgspec.structs.replace(members[0].task, units=units)
        self.inputs = tuple(dict.fromkeys(name for member in members for name in member.inputs))

    def columns(self, member: Network) -> list[int]:
        return [self.inputs.index(name) for name in member.inputs]

    def change(self, rows: Floats) -> Floats:
        """As `Network.change`. A member that came from another run has its own `change_spread`."""
        changes = [each.change(rows[..., self.columns(each)]) * each.task.change_spread for each in self.members]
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
