"""`evoring data`."""

import os
from pathlib import Path
from typing import TYPE_CHECKING

from cyclopts import App

from evoring.cli import reading
from evoring.cli.target import Json
from evoring.evaluate.workers.child import ONE_THREAD
from evoring.model.errors import InvalidInput
from evoring.model.extras import require_pitch_extra
from evoring.system.terminal import print_json, say

if TYPE_CHECKING:
    from evoring.pitch.check import Report

app = App(name="data")


@app.command
def check(
    *files: str,
    target: str = "Pitch",
    channels: tuple[str, ...] = (),
    horizon: int = 1,
    time: reading.Time = None,
    time_unit: reading.TimeUnit = None,
    step_s: reading.StepS = None,
    where: reading.Where = None,
    encoding: reading.Encoding = None,
    validation: tuple[str, ...] = (),
    test: tuple[str, ...] = (),
    json: Json = False,
) -> None:
    """Say what is usable in flight logs, and print the baselines.

    Parameters
    ----------
    files
        Logs, or folders of logs.
    target
        The column to predict.
    channels
        The columns that networks may read; repeat the flag for each. Default: every usable one.
    horizon
        How many rows ahead to predict.
    validation
        The names of the logs to validate on. Default: about a fifth of the rows.
    test
        The names of the logs to hold out. Default: about a fifth of the rows.
    """
    require_pitch_extra("polars", "reading flight logs")
    os.environ.update(ONE_THREAD)  # before numpy loads; on small matrices more threads only fight
    from evoring.pitch.check import check
    from evoring.pitch.options import parse_options

    if not files:
        raise InvalidInput("give at least one log, or a folder of logs")
    columns = {"target": target, "channels": channels, "horizon": horizon}
    how = {"time": time, "time_unit": time_unit, "step_s": step_s, "where": where or (), "encoding": encoding}
    report = check(parse_options({"data": files, "validation": validation, "test": test, **columns, **how}))
    print_json(report) if json else say(_in_words(report))
    if not any(file.usable_rows for file in report.files):
        first = report.files[0]
        raise InvalidInput(f"nothing is usable; {first.path}: {first.unusable}")


@app.command
def generate(folder: Path, /, *, flights: int = 10, seed: int = 1) -> None:
    """Write generated flights as CSV logs, to try things on.

    Parameters
    ----------
    folder
        Where to write them. No file is replaced.
    flights
        How many.
    seed
        The built-in search uses 0, so it has seen no flight of another seed.
    """
    from evoring.pitch.data.generated import write_logs
    from evoring.pitch.options import parse_options

    options = parse_options({"flights": flights, "seed": seed})
    try:
        write_logs(folder, options.seed, options.flights)
    except OSError as error:
        raise InvalidInput(f"cannot write {error.filename}: {error.strerror}") from None
    say(f"Wrote {flights} flights to {folder}.")


def _in_words(report: "Report") -> str:
    from evoring.pitch.net.design import MAX_INPUTS

    lines = [f"{'rows':>9} {'usable':>9}  {'split':<10}  {'persistence':>11}  log"]
    for file in (each for whole in report.files for each in (whole, *whole.flights)):
        error = "" if file.unusable else f"{file.persistence_mse:.4g}"
        split = "unusable" if file.unusable else file.split or ""
        lines.append(f"{file.rows:>9,} {file.usable_rows:>9,}  {split:<10}  {error:>11}  {file.path}")
        lines += [f"{'':>48}{note}" for note in filter(None, [file.unusable, *file.notes])]
    if report.channels:
        lines += ["", f"{len(report.channels)} channels: {', '.join(report.channels)}"]
    by_reason: dict[str, list[str]] = {}
    for name, reason in report.unused_channels.items():
        by_reason.setdefault(reason, []).append(name)
    lines += [f"Not used, as it {reason}: {', '.join(names)}" for reason, names in by_reason.items()]
    if report.baselines:
        lines += ["", f"Mean squared error of {report.target}, {report.horizon} ahead:"]
    for split, errors in report.baselines.items():
        where = "the last third" if report.obstacle else f"{split} flights"
        lines.append(f"  {where:<19} persistence {errors.persistence_mse:.4g}, ridge regression {errors.ridge_mse:.4g}")
    if report.baselines and len(report.channels) > MAX_INPUTS:
        lines.append(f"The ridge regression reads the first {MAX_INPUTS} channels; --channels chooses others.")
    if report.obstacle:
        lines += ["", f"Not ready for a search: {report.obstacle}"]
    return "\n".join(lines)
