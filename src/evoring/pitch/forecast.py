"""Applying a network, or an average of several, to one flight."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from evoring.pitch.angles import wrapped
from evoring.pitch.arrays import Floats
from evoring.pitch.data.dataset import WINDOW, Dataset, Stretch, tile
from evoring.pitch.net.average import Model
from evoring.pitch.net.design import Task
from evoring.pitch.net.training import Errors
from evoring.pitch.options import LogOptions

if TYPE_CHECKING:
    from matplotlib.axes import Axes

    from evoring.pitch.logs.log import Log

_WINDOWS_AT_ONCE = 256
_DETAIL_ROWS = 120


class Forecast(NamedTuple):
    """One value for each row of the flight, NaN where there is none."""

    task: Task
    present: Floats
    predicted: Floats  # at this row, for `horizon` rows later
    actual: Floats  # what came `horizon` rows later

    @property
    def errors(self) -> Errors | None:
        scored = ~np.isnan(self.predicted + self.actual)
        if not scored.any():
            return None
        actual = self.actual[scored].astype(np.float64)
        misses = (wrapped(guess[scored] - actual, self.task.period) for guess in (self.predicted, self.present))
        return Errors(*(float(np.mean(miss**2)) for miss in misses))

    def draw_flight(self, axes: "Axes") -> None:
        rows = np.arange(len(self.present)) + self.task.horizon
        axes.plot(rows, self.actual, color="black", linewidth=1.2, label="true")
        axes.plot(rows, self.predicted, color="tab:orange", linewidth=0.7, label="predicted")
        score = f": squared error {e.model:.3g}, persistence {e.persistence:.3g}" if (e := self.errors) else ""
        axes.set(title=f"{self.task.target}, {self.task.horizon} ahead{score}", xlabel="row", ylabel=self.task.target)
        axes.legend(loc="upper right")

    def draw_changes(self, axes: "Axes") -> None:
        """Over a whole flight any forecast looks perfect. The changes show what the network really knows."""
        change = wrapped(self.actual - self.present, self.task.period)
        first = int(np.convolve(np.nan_to_num(change) ** 2, np.ones(min(_DETAIL_ROWS, len(change))), "valid").argmax())
        rows = np.arange(first, min(first + _DETAIL_ROWS, len(change)))
        axes.plot(rows, change[rows], color="black", linewidth=1.2, label="true")
        axes.plot(rows, (self.predicted - self.present)[rows], color="tab:orange", label="predicted")
        axes.set(title="The liveliest part, as changes; persistence predicts 0", xlabel="row", ylabel="change")
        axes.legend(loc="upper right")


def forecast(model: Model, rows: Floats, stretches: Sequence[Stretch]) -> Forecast:
    """`rows` is [row, input]. Windows lie where they do in scoring, with more for the rows whose future is unknown."""
    task = model.task
    present = rows[:, model.inputs.index(task.target)]
    predicted, actual = np.full_like(present, np.nan), np.full_like(present, np.nan)
    padded = np.pad(rows, ((0, WINDOW), (0, 0)))  # a short stretch's window overruns it, to no effect on earlier rows
    time = np.arange(WINDOW)[:, None]
    for first, end in stretches:
        actual[first : max(first, end - task.horizon)] = present[first + task.horizon : end]
        for windows in (tile([(first, end)], 0)[-1 - task.horizon :], tile([(first, end)], task.horizon)):
            for part in np.array_split(windows, range(_WINDOWS_AT_ONCE, len(windows), _WINDOWS_AT_ONCE)):
                if len(part):
                    at = time + part[:, 0]
                    new = (time >= part[:, 1]) & (at < end)
                    change = model.change_at(padded, model.inputs, part[:, 0], WINDOW)
                    predicted[at[new]] = present[at[new]] + change[new] * task.change_spread
    return Forecast(task, present, predicted, actual)


def forecast_test_flight(model: Model, data: Dataset) -> Forecast:
    first, end = max(data.layout.stretches["test"], key=lambda stretch: stretch[1] - stretch[0])
    columns = [data.channels.index(name) for name in model.inputs]
    return forecast(model, data.rows[first:end, columns], [(0, end - first)])


def forecast_log(model: Model, path: Path, options: LogOptions, allow_missing: bool) -> tuple[Forecast, "Log"]:
    from evoring.pitch.logs.inputs import read_inputs, refuse_guesses  # the parser is slow to import

    log = read_inputs(path, model.task, model.inputs, options, allow_missing)
    for network in getattr(model, "members", [model]):
        refuse_guesses(path, log, zip(network.inputs, [each.mean for each in network.scales], strict=True))
    return forecast(model, log.table(model.inputs), log.stretches), log
