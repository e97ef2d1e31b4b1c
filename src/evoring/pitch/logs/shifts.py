"""Changes of columns within one file. A cell that has moved would be read under another sensor's name.

There are three signs: a header that differs from the first, rows of another width, and series that go on in another
column. The last is all that remains once a spreadsheet has padded the rows.
"""

import functools
import math
from collections.abc import Mapping, Sequence

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats, Ints, Mask
from evoring.pitch.logs.sections import is_data

CHANGED = "rows with shifted cells are left out"
_COMPARISONS = 100  # for each width
_WINDOW = 12  # rows on each side of a suspected move
_BREAK = 2.0  # a step this many times as large as any near it breaks a series
_JOIN = 1.5  # and one of at most this many times continues it
_ALIKE = 5.0  # the most by which a series changes its pace, its largest step, from one window to the next


def repeated_headers(
    cells: pl.DataFrame, numbers: Ints, header: Sequence[str], units: Sequence[str], target_at: int, reader: int
) -> Mask:
    """Logs that were joined into one file repeat their header. Raises InvalidInput if one differs from the first."""
    wordy = np.flatnonzero(cells.to_series(target_at).str.contains(r"^[-+]?[\d.,]+$").not_().fill_null(True).to_numpy())
    found = np.zeros(len(cells), bool)
    if not len(wordy):
        return found
    texts = cells[wordy].select(pl.all().str.to_lowercase())
    for line, what in ((header, "a header with other columns"), (units, "a row of other units")):
        wanted = [cell.lower() for cell in line]
        words = [cell for cell in wanted if any(map(str.isalpha, cell))]
        if not words or (line is units and not found.any()):
            continue
        known = texts.select(pl.sum_horizontal(pl.all().is_in(words))).to_series().to_numpy()
        least = min(2, len(words)) if line is header else max(2, len(words) // 2)
        for at in np.flatnonzero(known >= least).tolist():
            row = [" ".join((text or "").split()) for text in texts.row(at)]
            if line is header and [*units, *[""] * len(row)][: len(row)] == [c or "" for c in cells.row(wordy[at])]:
                continue  # long names, of which some are the short ones
            if reader > 2 and line is header and not row[-1] and is_data(row[:-1], wanted, wanted[target_at]):
                continue  # an autopilot's modes may be called as columns are
            is_wider = line is header and row[-1] and cells[cells.columns[-1]].count() > max(1, len(cells) // 100)
            if is_wider or any(name and name != text for name, text in zip(wanted, row, strict=False)):
                raise InvalidInput(f"its row {numbers[wordy[at]]} is {what}; save each part as a file of its own")
            found[wordy[at]] |= line is header
    return found


def shifted_rows(cells: pl.DataFrame, widths: Ints, named: int) -> Mask:
    """Some writers omit empty cells at the end of a row, so another width alone moves nothing."""
    usual = widths[np.argmax(widths >= named)] if widths.max() >= named else widths.max()
    regular = np.flatnonzero(widths == usual)
    starts = np.diff(widths, prepend=0) != 0
    shifted = np.zeros(len(widths), bool)
    for width in set(np.unique(widths).tolist()) - {usual}:
        has_width = widths == width
        # Where such rows begin, or where they end if the file begins with them.
        rows = np.flatnonzero(has_width & starts)
        rows = np.where(rows < regular[0], np.flatnonzero(has_width[: regular[0]]).max(initial=0), rows)
        rows = rows[:: 1 + len(rows) // _COMPARISONS]
        beside = regular[np.maximum(np.searchsorted(regular, rows) - 1, 0)]
        pairs = zip(cells[rows].rows(), cells[beside].rows(), strict=True)
        votes = [_has_shifted(*(pair if width < usual else pair[::-1])) for pair in pairs]
        if 2 * sum(votes) >= len(votes):
            shifted |= has_width
    return shifted


def _has_shifted(narrow: Sequence[str | None], wide: Sequence[str | None]) -> bool:
    """Whether the narrow row's last value is as like the wide row's last as it is like the one in its own column."""
    last, end = (max((at for at, cell in enumerate(row) if cell), default=0) for row in (narrow, wide))
    if last >= end:
        return False
    moved = _distance(narrow[last], wide[end])
    return moved < math.inf and moved <= _distance(narrow[last], wide[last])


def _distance(one: str | None, other: str | None) -> float:
    try:
        return abs(float((one or "").replace(",", ".")) - float((other or "").replace(",", ".")))
    except ValueError:
        return 0.0 if one == other else math.inf


def first_move(columns: Mapping[str, Floats], reader: int) -> tuple[int, str, str] | None:
    """The first row at which most of the series that break go on in another column; and one's old and new column."""
    names = list(columns)
    if len(names) < 2 or len(columns[names[0]]) < 2 * _WINDOW:
        return None
    for row in (np.flatnonzero(sum(map(_breaks, columns.values())) > 1) + _WINDOW).tolist():
        window = np.stack([values[row - _WINDOW : row + _WINDOW] for values in columns.values()], axis=1)
        if move := _move(window[:_WINDOW], window[_WINDOW:], reader):
            return row, names[move[0]], names[move[1]]
    return None


def _breaks(values: Floats) -> Mask:
    """For each row that has a window on both sides: whether a series that moves begins there."""
    steps = np.abs(np.diff(values))[_WINDOW - 1 :]
    own, *later = (steps[at : len(steps) - _WINDOW + 1 + at] for at in range(_WINDOW))
    pace = functools.reduce(np.maximum, later)
    return np.asarray((pace > 0) & (own > _BREAK * pace))


def _move(before: Floats, after: Floats, reader: int) -> tuple[int, int] | None:
    """A series that stands still proves nothing. One with a missing value has NaN for its pace, and takes no part."""
    old_pace, new_pace = (np.abs(np.diff(side, axis=0)).max(axis=0) for side in (before, after))
    steps = np.abs(after[0] - before[-1])
    old = np.flatnonzero((old_pace > 0) & ((steps > _BREAK * old_pace) | np.isnan(after).all(axis=0)))
    new = np.flatnonzero((new_pace > 0) & (steps > _BREAK * new_pace))
    slow, fast = (pick.outer(old_pace[old], new_pace[new]) for pick in (np.minimum, np.maximum))
    gaps = np.abs(np.subtract.outer(before[-1, old], after[0, new]))
    joins = (gaps <= _JOIN * fast) & (fast <= _ALIKE * slow) & (_BREAK * gaps < steps[new])
    if reader > 1:  # an outlier makes a large step too, but its column keeps its level
        rises = np.abs(np.median(after, axis=0) - np.median(before, axis=0))
        joins &= ~(np.fmin.outer(rises[old], rises[new]) <= fast)
    # Like sensors that jump together can land on each other's values, but not all by one offset, or in exchange.
    pairs = [(int(old[source]), int(new[sink])) for source, sink in np.argwhere(joins)]
    shifts = ([(a, b) for a, b in pairs if b - a == offset] for offset in {b - a for a, b in pairs})
    if reader > 2:
        shifts = (shift for shift in shifts if _takes_all_along(shift, before[-1], after[0]))
    moves = max([[(a, b) for a, b in pairs if (b, a) in pairs], *shifts], key=len)
    return moves[0] if len(moves) >= max(2, 0.6 * min(len(old), len(new))) else None


def _takes_all_along(shift: list[tuple[int, int]], last: Floats, first: Floats) -> bool:
    """A shift also moves the columns between those in which it shows. A push of the throttle leaves them in place, and
    makes like sensors jump by like steps."""
    steps = (first - last)[np.unique(shift)]
    if np.ptp(steps) < _BREAK * np.abs(steps).min():
        return False
    (source, sink), (_, last_sink) = shift[0], shift[-1]
    sinks = np.arange(sink, last_sink + 1)
    stay = _ALIKE * np.abs(first[sinks] - last[sinks]) < np.abs(first[sinks] - last[sinks + source - sink])
    return bool(2 * stay.sum() < len(shift))
