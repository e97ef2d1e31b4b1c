"""`evoring predict`."""

import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, TextIO

from evoring.cli import reading
from evoring.evaluate.workers.child import ONE_THREAD
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.export import AVERAGE, MANIFEST, Manifest, read_candidate, read_manifest, read_weights
from evoring.model.extras import require_pitch_extra
from evoring.model.syncing import whole_file
from evoring.results import figures
from evoring.system.terminal import plain, warn

if TYPE_CHECKING:
    from evoring.pitch.forecast import Forecast
    from evoring.pitch.logs.log import Log
    from evoring.pitch.net.average import Model


def predict(
    export: Path,
    log: Path,
    /,
    *,
    out: Path | None = None,
    plot: Path | None = None,
    rank: int | None = None,
    time: reading.Time = None,
    time_unit: reading.TimeUnit = None,
    step_s: reading.StepS = None,
    where: reading.Where = None,
    encoding: reading.Encoding = None,
    # Gives predictions for a log that lacks an input; their error was not measured. It is off since they would be worse
    # without a word. Turn it on if a sensor is known to be absent. See journal/pitch-model.md.
    allow_missing: bool = False,
) -> None:
    """
    Parameters
    ----------
    export
        The folder that `evoring export` wrote, or the folder of a candidate or of the average in it.
    log
        A flight log. It is read as the search's logs were, unless flags say otherwise.
    out
        Where to write the predictions, as CSV. Default: standard output.
    plot
        Also draw them, into this .png, .svg or .pdf file.
    rank
        Which of the export's networks. Default: the average if there is one, else the best.
    allow_missing
        Take a channel that the log lacks as average.
    """
    os.environ.update(ONE_THREAD)  # before numpy loads
    require_pitch_extra("polars", "reading flight logs")
    from evoring.pitch.forecast import forecast_log
    from evoring.pitch.options import options_for_new_log

    _refuse_mix_ups(export, log)
    manifest, model = _chosen(export, rank)
    options = options_for_new_log(
        manifest.problem.options, time=time, time_unit=time_unit, step_s=step_s, where=where, encoding=encoding
    )
    forecast, flight = forecast_log(model, log, options, allow_missing)
    if out and out.exists() and out.samefile(log):
        raise InvalidInput(f"--out would replace the log {log} itself")
    if plot:
        figures.save([forecast.draw_flight, forecast.draw_changes], plot)
    try:
        if out:
            with whole_file(out) as draft, draft.open("w", newline="", encoding="utf-8") as file:
                _write(file, forecast, flight)
        else:
            _write(sys.stdout, forecast, flight)
    except BrokenPipeError:
        raise
    except OSError as error:
        raise InvalidInput(f"cannot write {out or 'the predictions'}: {error.strerror}") from None
    for note in flight.remarks.notes:
        warn(f"{log}: {note}")
    if errors := forecast.errors:
        warn(f"mean squared error {errors.model:.4g}; persistence has {errors.persistence:.4g}")


def _chosen(export: Path, rank: int | None) -> tuple[Manifest, "Model"]:
    from evoring.pitch.net.average import Average
    from evoring.pitch.net.network import Network

    part = export.name if (export.parent / MANIFEST).exists() and not (export / MANIFEST).exists() else ""
    if part.isdecimal() or part == AVERAGE:
        export = export.parent
    if rank is None and part.isdecimal():
        rank = int(part)
    manifest = read_manifest(export)
    if rank is None and manifest.average:
        return manifest, Average.decode(read_weights(export / AVERAGE, manifest.average.weights_sha256))
    if rank is None and part == AVERAGE:
        raise InvalidInput(f"{export} holds no average")
    rank, entries = 1 if rank is None else rank, {each.rank: each for each in manifest.candidates}
    if not 1 <= rank <= (last := max(entries, default=0)):
        raise InvalidInput(f"{export} holds the ranks 1 to {last}, not {rank}")
    if rank not in entries:
        raise InvalidInput(f"{export} lacks rank {rank}, whose weights could not be read")
    return manifest, Network.decode(read_candidate(export, entries[rank]).weights)


def _refuse_mix_ups(export: Path, log: Path) -> None:
    if (log / MANIFEST).exists():
        raise InvalidInput(f"the export comes first: `evoring predict {log} {export}`")
    if log.is_dir():
        raise InvalidInput(f"{log} is a folder; predict reads one log at a time")
    if RingFolder(export).run_file.exists() and not (export / MANIFEST).exists():
        raise InvalidInput(f"{export} holds a ring, not an export; `evoring export --dir {export}` writes one")


def _write(file: TextIO, forecast: "Forecast", log: "Log") -> None:
    import polars as pl

    times = pl.Series([None] * len(log.rows), dtype=pl.String) if log.times is None else log.times
    odd = times.filter(~times.str.contains(r"^[0-9][0-9A-Za-z :./+-]*$")).unique()
    columns = {"row": log.rows, "time": times.replace({text: _inert(text) for text in odd})}
    columns |= {"present": forecast.present, "predicted": forecast.predicted, "actual": forecast.actual}
    for index, part in enumerate(pl.DataFrame(columns, nan_to_null=True).iter_slices(100_000)):
        file.write(part.write_csv(include_header=not index))


def _inert(text: str) -> str:
    """A log's text must not become a formula in a spreadsheet, or a command in a terminal."""
    is_formula = text.startswith(("=", "+", "-", "@")) and not text[1:].replace(".", "").isdecimal()
    return "'" * is_formula + plain(text).replace(";", ",")
