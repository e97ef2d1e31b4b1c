"""Logs in which a row is not a moment: several sensors take turns, in the same columns or each in its own."""

from collections.abc import Callable, Mapping

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Ints, Mask
from evoring.pitch.logs import names
from evoring.pitch.logs.clock import Clock
from evoring.pitch.options import LogOptions

_SAMPLE_ROWS = 512
_MOST_SENSORS = 8
_HELD_STEPS = 3  # a sensor that is silent for longer is missing


class Interleaved(InvalidInput):
    """Read as successive moments, such rows are easy to predict, and the skill would mean nothing."""


def has_rows_between(cells: pl.DataFrame, has_target: Mask, readable: list[str], clock: Callable[[], Clock]) -> bool:
    """Whether the rows without the target are other sensors', and not a failure of its own sensor.

    They are if they come all the time, or take up no time on the `clock` of the target's rows, or have own columns."""
    at = np.flatnonzero(has_target)
    breaks = np.diff(at) > 1
    if breaks.sum() < 3:
        return False
    if breaks.mean() > 0.45:
        return True
    found = clock() if breaks.mean() > 0.02 else None
    if found and found.step and found.advancing > 0.8 and np.median(found.elapsed[1:][breaks]) < 1.2 * found.step:
        return True
    inside = cells[readable].slice(at[0], at[-1] - at[0])
    with_target = inside.filter(has_target[at[0] : at[-1]]).count().row(0)
    only_between = (total for total, own in zip(inside.count().row(0), with_target, strict=True) if not own)
    return bool(sum(only_between) >= 0.9 * breaks.sum())


def hold_latest(values: Floats, rows: Ints, jumps: Mask) -> Floats:
    """At each of `rows`, the sensor's latest value: never a later one, a stale one, or one from before a gap."""
    at = np.flatnonzero(~np.isnan(values))
    if len(at) < 2:
        return values[rows]
    latest = at[np.maximum(np.searchsorted(at, rows, side="right") - 1, 0)]
    since = np.maximum.accumulate(np.where(jumps, rows, 0))
    fresh = (since <= latest) & (latest <= rows) & (rows - latest <= _HELD_STEPS * np.quantile(np.diff(at), 0.9))
    return np.where(fresh, values[latest], np.float32(np.nan))


def refuse_interleaved(cells: pl.DataFrame, target: str, values: Floats, clock: Clock, options: LogOptions) -> bool:
    """Between successive moments the target changes least from one row to the next, and as much within a tick of the
    clock as across one. Sensors that take turns break one rule or the other, unless a column gives them away.

    Returns whether the rows, though successive, share their times."""
    at = np.flatnonzero(~np.isnan(values))
    if len(at) < 16:
        return False
    for name in filter(names.names_instance, cells.columns):
        is_new = (cells[name] != cells[name].shift()).fill_null(False).to_numpy()
        is_temperature = "°" in name and options.reader > 2
        if is_new.any() and (clock.elapsed[is_new] < 0).all() and not is_temperature:
            raise _labelled(cells[name])  # one sensor's whole flight, and then another's
    pitch = values[at].astype(np.float64)
    changes = np.diff(pitch) ** 2
    elapsed = clock.elapsed[at[1:]]
    is_shared = np.abs(elapsed) < 0.2 * np.nanquantile(elapsed, 0.9) if clock.step else np.zeros(len(changes), bool)
    is_shared |= elapsed == 0
    shares, is_even = is_shared.mean() > 0.3, ~clock.jumps[at[1:]]
    usual = changes[is_even].mean() if is_even.any() else changes.mean()
    across = changes[~is_shared & is_even]
    repeats = shares and len(across) >= 8 and changes[is_shared].mean() < 0.1 * across.mean()
    if shares and clock.unit in ("s", "ms", "us", "ns") and (elapsed == 0).mean() > 0.3:
        tick = np.median(elapsed[elapsed > 0])  # rounding gives a power of ten, so any other was written twice
        repeats |= tick < 0.9 and abs(np.log10(tick) - np.round(np.log10(tick))) > 0.05
    for name, labels in _switching_columns(cells, at, target).items():
        is_named = names.names_sensor(name) and (options.reader < 3 or not _is_measured(name, labels))
        if repeats or is_named or _follows_its_label(pitch, labels):
            raise _labelled(cells[name].gather(at))
    zigzag = min(np.mean((pitch[lag:] - pitch[:-lag]) ** 2) for lag in range(2, 5))
    if (repeats or 0 < zigzag < (0.7 if shares else 0.2) * usual) and options.time != "":
        raise Interleaved(
            f"its rows are not successive moments: {'they repeat' if repeats else target + ' zigzags'} as if several "
            'sensors took turns; keep the rows of one, or set the option time = "" to take them as they are'
        )
    return bool(shares)


def _labelled(labels: pl.Series) -> Interleaved:
    example = f"{labels.name}={labels.drop_nulls().sort()[0][:40]}"
    return Interleaved(
        f"its rows alternate between sensors, which the column {labels.name!r} tells apart; "
        f"choose one with the option where, such as {example!r}"
    )


def _is_measured(name: str, labels: Ints) -> bool:
    """I and C number ArduPilot's sensors, which take regular turns. A current or a temperature flickers at random.

    Lost rows break the turns, but the label still switches more often than chance would have it."""
    by_chance = 1 - np.sum((np.bincount(labels) / len(labels)) ** 2)
    if np.mean(np.diff(labels) != 0) > by_chance + max(0.1, 2 / np.sqrt(len(labels))):
        return False
    in_turn = max(np.mean(labels[lag:] == labels[:-lag]) for lag in range(2, _MOST_SENSORS + 1))
    return bool({"i", "c"}.intersection(names.words(name)) and in_turn < max(0.9, np.mean(np.diff(labels) == 0) + 0.1))


def _follows_its_label(values: Floats, labels: Ints) -> bool:
    """Whether, where the label switches, the last row with the new label is mostly nearer than the row just above."""
    order = np.argsort(labels, kind="stable")
    switches = (np.diff(labels[order]) == 0) & (np.diff(order) > 1)
    rows, earlier = order[1:][switches], order[:-1][switches]
    nearer = np.abs(values[rows] - values[earlier]) < np.abs(values[rows] - values[rows - 1])
    return bool(nearer.sum() > len(rows) / 2 + 2 * np.sqrt(len(rows)))  # four standard errors above chance


def _switching_columns(cells: pl.DataFrame, at: Ints, target: str) -> Mapping[str, Ints]:
    """Those that keep switching among a few values, with a number for each row's value."""
    spread = cells[np.random.default_rng(0).choice(at, _SAMPLE_ROWS // 8)].to_dict(as_series=False)
    few = [name for name, texts in spread.items() if 2 <= len({*texts} - {None}) <= _MOST_SENSORS and name != target]
    sample = cells[few][at[len(at) // 2 :][:_SAMPLE_ROWS]] if few else ()
    switching = [column.name for column in sample if (column != column.shift()).sum() > 0.15 * len(column)]
    return {name: cells[name].gather(at).fill_null("").rank("dense").to_numpy() for name in switching}
