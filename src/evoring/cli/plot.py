"""`evoring plot`."""

import contextlib
from pathlib import Path

from msgspec.structs import replace

from evoring.cli.export import Disks, stopped_source
from evoring.cli.target import ANY, RunFile, Target
from evoring.evaluate.seeding import without_seeds
from evoring.model.errors import EvoringError, InvalidInput, NotFound, Rescored
from evoring.model.extras import require_pitch_extra
from evoring.model.search import Run
from evoring.results import figures
from evoring.results.collect import from_seal
from evoring.system.terminal import say, warn


def plot(
    run_file: RunFile = None,
    /,
    *,
    out: Path = Path("plot.png"),
    log: Path | None = None,
    data: Disks = (),
    target: Target = ANY,
) -> None:
    """
    Parameters
    ----------
    out
        A .png, .svg or .pdf file.
    log
        The flight on which to show the best pitch network. Default: one of the run's test flights.
    """
    require_pitch_extra("matplotlib", "drawing a plot")
    run, best, weights = target.load_run(run_file), None, b""
    is_pitch = run.is_pitch
    if log and not is_pitch:
        raise InvalidInput(f"--log is for the pitch problem, and this run's is {run.problem.factory}")
    with stopped_source(run, target, data) as source:
        if source:
            history = list(source.seal.progress.samples)
            for note in (collected := from_seal(run, source, 1)).notes:
                warn(note)
            for first in collected.candidates[:1]:
                best, weights = first.fitness, first.weights if is_pitch else b""
    if not source:
        with target.connect(run_file, usual_wait_s=10.0) as client, contextlib.suppress(NotFound):
            history = client.ring(member=True).history
            found, run = client.best(), client.answering_run()
            is_pitch = run.is_pitch
            best, weights = found.fitness, client.weights(found.id) if is_pitch else b""
            if is_pitch and run.run_id != client.run.run_id:  # the panels need its logs
                raise Rescored(run.run_id)
    if history and best is not None:  # the last sample may be older than the last record
        history.append(replace(history[-1], best=best))
    panels = _pitch_panels(run, weights, log) if is_pitch and weights else []
    figures.save([figures.progress(history), *panels], out)
    say(f"Wrote {out}.")


def _pitch_panels(run: Run, weights: bytes, log: Path | None) -> list[figures.Panel]:
    from evoring.evaluate.workers.probe import check_identity
    from evoring.pitch import PitchProblem
    from evoring.pitch.forecast import forecast_log, forecast_test_flight
    from evoring.pitch.net.network import Network
    from evoring.pitch.options import options_for_new_log

    network = Network.decode(weights)
    if log:
        require_pitch_extra("polars", "reading flight logs")
        forecast, flight = forecast_log(network, log, options_for_new_log(run.problem.options), allow_missing=False)
        for assumption in flight.remarks.assumptions:
            warn(f"{log}: {assumption}")
    else:
        try:
            with contextlib.chdir(run.problem.directory or "."):
                problem = PitchProblem(**run.problem.options)
            problem.use_settings(run.problem)
            check_identity(problem.identity, without_seeds(run.identity))
        except EvoringError as error:
            warn(f"no prediction is drawn, as {error}. --log names a flight to draw")
            return []
        forecast = forecast_test_flight(network, problem.data)
    return [forecast.draw_flight, forecast.draw_changes]
