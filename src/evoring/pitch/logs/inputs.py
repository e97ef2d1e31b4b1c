"""A log as the input of a trained network."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.model.search import PITCH_READER
from evoring.pitch.angles import wrapped
from evoring.pitch.data.dataset import WARM_UP
from evoring.pitch.logs.log import Log, read_log
from evoring.pitch.logs.names import PLAIN_TIMES, UNIT_S
from evoring.pitch.logs.units import doubt_of_unit
from evoring.pitch.net.design import SAME_RATE, TO_TWO_DIGITS, Task, same_rate
from evoring.pitch.options import LogOptions


def read_inputs(path: Path, task: Task, inputs: tuple[str, ...], options: LogOptions, allow_missing: bool) -> Log:
    """No score rests on this log, so it is read by the newest rules, whichever the search had."""
    try:
        log = read_log(path, task.target, replace(options, reader=PITCH_READER))
        for name in inputs:
            _check_input(log, name, task, allow_missing)
        log.require_precision(task.target, task.horizon)
        _check_rate(log, task.step_s, options)
        _remark_on_units(log, task, inputs)
        if not any(end - first > WARM_UP for first, end in log.stretches):
            raise InvalidInput(f"it has no {WARM_UP + 1} rows in a row with {task.target} and no gap in time")
    except InvalidInput as error:
        raise InvalidInput(f"{path}: {error}") from None
    return log


def refuse_guesses(path: Path, log: Log, means: Iterable[tuple[str, float]]) -> None:
    """The training flights' mean of an input tells whether 1.234 is thousands."""
    for name, mean in means:
        is_guessed = (key := name.casefold()) in log.remarks.guessed and key in log.columns
        if is_guessed and 30 * abs(mean) < np.nanmean(np.abs(log.columns[key])):
            raise InvalidInput(
                f"{path}: {log.remarks.guessed[key]} in {name!r} is spelled as thousands, and the training flights "
                "had far less; if it has decimals, mark them as the other columns do"
            )


def _check_input(log: Log, name: str, task: Task, allow_missing: bool) -> None:
    key, trained_unit, is_target = name.casefold(), task.units.get(name), name == task.target
    if key in log.void:
        del log.columns[key]
        log.remarks.assume(f"its column {name!r} {log.void[key]}, so the network takes it as average")
        return
    if key in log.columns and trained_unit and log.units.get(key, trained_unit) != trained_unit:
        del log.columns[key]
        log.rejected[key] = f"has the unit {log.units[key]}, and the training flights' has {trained_unit}"
    if key in log.columns and key in log.remarks.caveats:
        log.remarks.assume(log.remarks.caveats[key])
    try:
        log.require(name)
    except InvalidInput as error:
        # A sensor that is silent for a whole flight is routine. A column that is absent or garbled is a mistake.
        if is_target or not (allow_missing or log.is_empty(name)):
            remedy = "" if is_target else f". The network reads {name!r}; --allow-missing predicts without it"
            raise InvalidInput(f"{error}{remedy}") from None
        log.remarks.assume(f"{error}, so the network takes it as average")


def _remark_on_units(log: Log, task: Task, inputs: tuple[str, ...]) -> None:
    """Networks of released versions hold no units, and neither do those whose logs stated none."""
    units = {name: log.units.get(name.casefold()) for name in inputs if name.casefold() in log.columns}
    if unchecked := [f"{name} in {unit}" for name, unit in units.items() if unit and name not in task.units]:
        log.remarks.assume(
            f"the training flights' units are unknown; the predictions hold only if they had {', '.join(unchecked)}"
        )
    values, ahead = log.columns[task.target.casefold()].astype(np.float64), task.horizon
    stretches = (values[first:end] for first, end in log.stretches)
    changes = [wrapped(each[ahead:] - each[:-ahead], task.period) for each in stretches]
    if count := sum(map(len, changes)):
        mean_square = float(sum(each @ each for each in changes)) / count
        if doubt := doubt_of_unit(task.target, mean_square, task.change_spread**2, "the training flights"):
            log.remarks.assume(doubt)


def _check_rate(log: Log, trained_s: float | None, options: LogOptions) -> None:
    if log.step_s and trained_s:
        if same_rate(log.step_s, trained_s, TO_TWO_DIGITS if options.reader == 1 else SAME_RATE):
            return
        # A network of 0.2.0 holds the step as it was written, if the clock had a plain name or the options named it.
        was_clock = options.time or (log.times is not None and log.times.name.casefold() in PLAIN_TIMES)
        is_as_written = trained_s >= 10 and same_rate(log.step_s / UNIT_S[log.unit or "s"], trained_s, TO_TWO_DIGITS)
        if not (options.reader == 1 and was_clock and is_as_written):
            raise InvalidInput(f"its rows are {log.step_s:g} s apart, and the training flights' {trained_s:g} s")
        log.remarks.assume(
            f"the predictions hold only if the training flights' step of {trained_s:g} was in {log.unit}"
        )
    elif trained_s:
        log.remarks.assume(f"its rate is unknown; the predictions hold only if its rows are {trained_s:g} s apart")
    else:
        rate = f"{log.step_s:g} s apart" if log.step_s else "as far apart"
        log.remarks.assume(
            f"the training flights' rate is unknown; the predictions hold only if their rows were {rate}"
        )
