"""The kernel's calls (kernel.c), through ctypes. Each array goes with its length, which the kernel checks."""

import ctypes
import shlex
import sys
from ctypes import Structure, byref, c_double, c_int64, c_uint64, c_void_p
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from evoring.model.errors import EvoringError
from evoring.pitch.arrays import Floats, Ints
from evoring.pitch.kernel import build

BATCH = 32


class _Array(Structure):
    _fields_ = (("at", c_void_p), ("count", c_int64))


class _Arguments(Structure):
    """A struct of the kernel, whose arrays live as long as it does."""

    def __init__(self, *values: Any) -> None:
        super().__init__(*values)
        self.given = values


class _Design(_Arguments):
    _fields_ = (
        *(("inputs", c_int64), ("lags", c_int64), ("layers", _Array), ("clip", c_double)),
        *(("scaling", _Array), ("weights", _Array)),
    )


class _Rows(_Arguments):
    _fields_ = (("values", _Array), ("channels", c_int64), ("columns", _Array))


class _Target(_Arguments):
    _fields_ = (("column", c_int64), ("horizon", c_int64), ("change_spread", c_double), ("period", c_double))


class _Lesson(_Arguments):
    _fields_ = (
        *(("steps", c_int64), ("times", c_int64), ("warm_up", c_int64), ("seed", c_uint64)),
        *(("firsts", _Array), ("counts", _Array)),
        *(("gain", c_double), ("shifts", _Array), ("dropouts", _Array), ("white", _Array)),
        *(("huber", c_double), ("rates", _Array), ("decays", _Array), ("lassos", _Array)),
    )


class Design(NamedTuple):
    """This and the next three are the kernel's structs of the same names, which describe their fields."""

    inputs: int
    lags: int
    layers: list[tuple[int, int]]
    clip: float
    scaling: Floats
    weights: Floats


class Rows(NamedTuple):
    values: Floats
    columns: list[int]


class Target(NamedTuple):
    column: int
    horizon: int
    change_spread: float
    period: float


class Lesson(NamedTuple):
    steps: int
    times: int
    warm_up: int
    seed: int
    firsts: Ints
    counts: Ints
    gain: float
    shifts: Floats
    dropouts: Floats
    white: Floats
    huber: float
    rates: Floats
    decays: Floats
    lassos: Floats


def predict(design: Design, rows: Rows, starts: Ints, times: int) -> Floats:
    """The predicted changes, [time, window]."""
    changes = np.empty((times, len(starts)), np.float32)
    _call("predict", _design(design), _rows(rows), _ints(starts), c_int64(times), _floats(changes))
    return changes


def descend(design: Design, rows: Rows, target: Target, lesson: Lesson, last: Floats | None = None) -> Floats:
    """The trained weights. Tests give `last`, which kernel.c describes."""
    weights = np.array(design.weights, np.float32)
    steps, times, warm_up, seed, firsts, counts, gain, shifts, dropouts, white, huber, *of_weights = lesson
    fields = steps, times, warm_up, seed, _ints(firsts), _ints(counts), gain, *map(_floats, (shifts, dropouts, white))
    given = _Lesson(*fields, huber, *map(_floats, of_weights)), _floats(() if last is None else last)
    _call("descend", _design(design._replace(weights=weights)), _rows(rows), _Target(*target), *given)
    return weights


def gather(design: Design, rows: Rows, target: Target, windows: Ints, times: int) -> Floats:
    """The readout's normal equations, with their right side as the last column, summed over the scored rows."""
    readouts = design.inputs * (1 + design.lags) + sum(units for _, units in design.layers) + 1
    equations = np.zeros((readouts, readouts + 1))
    given = *map(_ints, windows.T), c_int64(times), _array(equations, np.float64)
    _call("gather", _design(design), _rows(rows), _Target(*target), *given)
    return equations


def solve(equations: Floats) -> Floats:
    worked = np.array(equations, np.float64, order="C")
    _checked(kernel().solve(byref(_array(worked, np.float64)), c_int64(len(worked))))
    return worked[:, -1]


@cache
def kernel() -> ctypes.CDLL:
    return load(build.library(instruction_sets()[-1]))


def instruction_sets() -> list[str]:
    """The instruction sets that this machine can run, the fastest last."""
    return list(build.INSTRUCTION_SETS)[: 1 + load(build.library("portable")).wider_builds()]


def load(path: Path) -> ctypes.CDLL:
    if not path.exists():
        raise EvoringError(
            "the pitch problem's kernel has not been built from these sources for this kind of processor; in your "
            f"checkout of evoring, run: {shlex.quote(sys.executable)} -m pip install --editable ."
        )
    library = ctypes.CDLL(str(path))
    for name in ("predict", "descend", "gather", "solve", "wider_builds"):
        getattr(library, name).restype = c_int64
    return library


def _call(name: str, *arguments: Any) -> None:
    """With no memory, a call only says how much it needs."""
    function = getattr(kernel(), name)
    given = [byref(each) if isinstance(each, Structure) else each for each in arguments]
    needed = _checked(function(*given, byref(_Array())))
    _checked(function(*given, byref(_floats(np.empty(needed, np.float32)))))


def _checked(answer: int) -> int:
    if answer < 0:
        raise ValueError("the kernel refused a size beyond its limits, or arrays that do not fit each other")
    return answer


def _array(values: ArrayLike, dtype: DTypeLike) -> _Array:
    """Of the values themselves if they have this form already, and otherwise of a copy."""
    array = np.ascontiguousarray(values, dtype)
    array = array if array.flags.aligned else array.copy()
    result = _Array(array.ctypes.data, array.size)
    result.array = array
    return result


def _floats(values: ArrayLike) -> _Array:
    return _array(values, np.float32)


def _ints(values: ArrayLike) -> _Array:
    return _array(values, np.int64)


def _design(design: Design) -> _Design:
    inputs, lags, layers, clip, scaling, weights = design
    return _Design(inputs, lags, _ints(layers), clip, _floats(scaling), _floats(weights))


def _rows(rows: Rows) -> _Rows:
    return _Rows(_floats(rows.values), rows.values.shape[-1], _ints(rows.columns))
