"""What `evoring data check` finds."""

import tempfile

import msgspec

from evoring.model.errors import InvalidInput
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.data.dataset import WINDOW, Dataset, Split, Stretch
from evoring.pitch.logs.finding import find_logs
from evoring.pitch.logs.flight import FileReport
from evoring.pitch.logs.survey import Survey
from evoring.pitch.net.training import score
from evoring.pitch.options import DataOptions

_HELD_OUT: tuple[Split, ...] = ("validation", "test")


class Baselines(msgspec.Struct):
    persistence_mse: float
    ridge_mse: float


class Report(msgspec.Struct):
    target: str
    horizon: int
    files: list[FileReport]
    channels: tuple[str, ...] = ()
    unused_channels: dict[str, str] = {}
    baselines: dict[Split, Baselines] = {}
    obstacle: str | None = None  # why a search could not use these logs


def check(options: DataOptions) -> Report:
    with tempfile.TemporaryFile() as scratch, tempfile.TemporaryFile() as rows:
        survey = Survey(find_logs(options.data, keep_missing=True), options, scratch)
        report = Report(options.target, options.horizon, survey.reports)
        if not survey.flights:
            return report
        try:
            survey.split_by_flight(as_a_new_run=True)
        except InvalidInput as error:
            if len(survey.flights) >= 3:
                raise
            report.obstacle = str(error).splitlines()[0]
        try:
            data = survey.write(rows)
        except InvalidInput as error:
            report.obstacle = str(error)
            return report
        report.channels, report.unused_channels = data.channels, survey.unused_channels
        if held_out := _split_by_time(data) if report.obstacle else data:
            ridge = ridge_regression(held_out)
            for split in _HELD_OUT:
                if held_out.layout.stretches[split]:
                    errors = score(ridge, held_out, held_out.windows(split))
                    report.baselines[split] = Baselines(errors.persistence, errors.model)
        return report


def _split_by_time(data: Dataset) -> Dataset | None:
    """With too few flights to hold one out, the last third of each stretch stands in."""
    shortest = WINDOW + data.task.horizon
    training: list[Stretch] = []
    validation: list[Stretch] = []
    for first, end in data.layout.stretches["training"]:
        middle = end - max(shortest, (end - first) // 3) if end - first >= 2 * shortest else end
        training.append((first, middle))
        validation += [(middle, end)] if middle < end else []
    stretches = {"training": training, "validation": validation, "test": []}
    return Dataset(data.rows, msgspec.structs.replace(data.layout, stretches=stretches)) if validation else None
