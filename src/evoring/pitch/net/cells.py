"""The kinds of recurrent cell. kernel/cells.h runs them. Gates are in ONNX's order."""

from typing import Literal, NamedTuple, TypeAlias

CellName: TypeAlias = Literal["elman", "gru", "lstm"]


class Cell(NamedTuple):
    gates: int
    forgetful: tuple[float, ...]  # biases with which a unit shows only the tanh of its last gate


CELLS: dict[CellName, Cell] = {"elman": Cell(1, (0,)), "gru": Cell(3, (-3, 0, 0)), "lstm": Cell(4, (3, 3, -3, 0))}
