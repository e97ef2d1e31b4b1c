"""Flights ready for training: split by flight, scaled by the training flights alone, and cut into windows.

All rows lie in one array. A *stretch* is a run of rows of one flight with no gap, and a *window* lies within one
stretch. A network starts each window with no memory, so its first rows only warm it up and are not scored.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Literal, TypeAlias

import msgspec
import numpy as np

from evoring.pitch.angles import wrapped
from evoring.pitch.arrays import Floats, Ints, Mask
from evoring.pitch.net.design import Design, Scale, Task
from evoring.pitch.net.network import Network

WINDOW = 64
WARM_UP = 12
_ROWS_AT_ONCE = 1024

Split: TypeAlias = Literal["training", "validation", "test"]
SPLITS: tuple[Split, ...] = ("training", "validation", "test")
Stretch: TypeAlias = tuple[int, int]


class Layout(msgspec.Struct, frozen=True):
    """All that there is to know about the array of rows."""

    channels: dict[str, Scale]  # in the order of the columns
    task: Task
    stretches: dict[Split, list[Stretch]]
    identity: dict[str, str]
    left_out: list[str] = []  # each log that is not used, and why
    assumptions: list[str] = []  # made in reading the others
    record: dict[str, str] = {}  # of the split (logs/splits.py)
    misdealt: str = ""  # why the record in the options could not be kept to
    new_record: dict[str, str] = {}  # for a new run, which keeps flights that may be copies in one split


class Dataset:
    def __init__(self, rows: Floats, layout: Layout) -> None:
        self.rows = rows
        self.layout = layout
        self.task = layout.task
        self.channels = tuple(layout.channels)
        self._column = {name: column for column, name in enumerate(self.channels)}
        spans = np.array(layout.stretches["training"])
        self.firsts = spans[
            :, 0
        ]  # of each training stretch; and how many training windows begin before it, then in all
        self.offsets = np.cumsum([0, *(spans[:, 1] - spans[:, 0] - WINDOW - self.task.horizon + 1)])

    def network(self, design: Design) -> Network:
        """A network for these flights, with all weights zero."""
        return Network(design, [self.layout.channels[name] for name in design.inputs], self.task.of(design.inputs))

    def windows(self, split: Split, at_most: int | None = None) -> Ints:
        """Windows that score each row of a split once; or, if those are too many, an even spread of them."""
        windows = tile(self.layout.stretches[split], self.task.horizon)
        if at_most is None or len(windows) <= at_most:
            return windows
        return windows[np.arange(at_most) * len(windows) // at_most]

    def random_windows(self, count: int, rng: np.random.Generator) -> Ints:
        """Training windows, each possible one as likely as any other."""
        picks = rng.integers(self.offsets[-1], size=count)
        stretch = np.searchsorted(self.offsets, picks, side="right") - 1
        return np.stack([self.firsts[stretch] + picks - self.offsets[stretch], np.full(count, WARM_UP)], axis=1)

    def spread_between_flights(self, inputs: Sequence[str]) -> Floats:
        """How much each input's mean differs between training stretches."""
        return self._spread_of_means[[self._column[name] for name in inputs]]

    @cached_property
    def _spread_of_means(self) -> Floats:
        stretches, means = self.layout.stretches["training"], _Moments()
        for first, end in stretches[:: 1 + len(stretches) // 32]:  # a sample, so that few pages are touched
            one = _Moments()
            one.add(self.rows[first : end : 1 + (end - first) // 64].astype(np.float64))
            means.add(np.where(one.count, one.mean, np.nan)[None])
        return means.spread.astype(np.float32)

    def changes(self, windows: Ints) -> tuple[Floats, Mask]:
        """The target's scaled change as [time, window], and which rows are scored."""
        time = np.arange(WINDOW)[:, None]
        at, target = time + windows[:, 0], self.rows[:, self._column[self.task.target]]
        change = wrapped(target[at + self.task.horizon] - target[at], self.task.period) / self.task.change_spread
        return change, time >= windows[:, 1]


def tile(stretches: Sequence[Stretch], horizon: int) -> Ints:
    """Rows of (first row, rows not scored). A stretch's last window is moved back to fit, and scores only new rows."""
    tiles = [np.empty((0, 2), np.int64)]
    for first, end in stretches:
        wanted = np.arange(first, end - horizon - WARM_UP, WINDOW - WARM_UP)
        starts = np.minimum(wanted, max(first, end - horizon - WINDOW))
        tiles.append(np.stack([starts, WARM_UP + wanted - starts], axis=1))
    return np.concatenate(tiles)


def measure(
    rows: Floats, stretches: Sequence[Stretch], target: int, horizon: int, period: float = 0.0
) -> tuple[list[Scale], float]:
    """Each column's scale and the spread of the target's change."""
    levels, steps, changes = _Moments(), _Moments(), _Moments()
    for first, end in stretches:
        for start in range(first, end, _ROWS_AT_ONCE):
            values = rows[start : min(start + _ROWS_AT_ONCE + 1, end)].astype(np.float64)
            levels.add(values[:_ROWS_AT_ONCE])
            differences = np.diff(values, axis=0)
            differences[:, target] = wrapped(differences[:, target], period)
            steps.add(differences)
        values = rows[first:end, [target]].astype(np.float64)
        changes.add(wrapped(values[horizon:] - values[:-horizon], period))
    columns = zip(levels.mean, levels.spread, steps.size, strict=True)
    scales = [Scale(float(mean), float(spread) or 1.0, float(step) or 1.0) for mean, spread, step in columns]
    return scales, float(changes.size[0]) or 1.0


class _Moments:
    """Of each column, passing over missing values, without holding all rows at once."""

    def __init__(self) -> None:
        self._sums: Floats = np.zeros((3, 1))

    def add(self, values: Floats) -> None:
        missing, counts = np.isnan(values), np.full(values.shape[1], len(values))
        if missing.any():
            values, counts = np.where(missing, 0, values), counts - missing.sum(axis=0)
        self._sums = self._sums + np.stack([counts, values.sum(axis=0), np.square(values).sum(axis=0)])

    @property
    def count(self) -> Floats:
        return np.asarray(self._sums[0])

    @property
    def mean(self) -> Floats:
        return np.asarray(self._sums[1] / np.maximum(self._sums[0], 1))

    @property
    def size(self) -> Floats:
        """The root of the mean square."""
        return np.asarray(np.sqrt(self._sums[2] / np.maximum(self._sums[0], 1)))

    @property
    def spread(self) -> Floats:
        return np.sqrt(np.maximum(self.size**2 - self.mean**2, 0))
