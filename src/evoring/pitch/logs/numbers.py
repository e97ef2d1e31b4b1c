"""Numbers from cells, with decimal points or commas, and with or without marks between thousands."""

from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Floats
from evoring.pitch.logs.marks import find_marks, has_inertia, small_marks

EMPTY = "is empty"
_LARGEST = 1e15  # recorders write the largest float for a missing value, and its square would overflow
_SPACES = "[ '\u00a0\u202f\u2009\u2019]"
_MAY_BE_THOUSANDS = r"^\D?[1-9]\d{0,2}[.,]\d{3}$"
_MINUS = "\u2212"
_SPELLED = rf"^[-+{_MINUS}]?\d[\d,.{_SPACES[1:-1]}]*([eE][-+]?\d+)?$"


class Numbers(NamedTuple):
    columns: dict[str, Floats]  # NaN where a value is missing
    rejected: dict[str, str]  # why each other column holds no numbers
    notes: list[str]
    marked: dict[str, str]  # what stood for no data in a column
    doubted: dict[str, str]  # what may have, and was kept
    worded: dict[str, str]  # how many of a column's values are missing, as words stand for them
    grouped: dict[str, str]  # a cell of a column that was read as thousands, and may have three decimals instead


def read_numbers(cells: pl.DataFrame) -> Numbers:
    values = cells.cast(pl.Float32, strict=False)
    leftovers = _leftovers(cells, values)
    spelled = (left.str.contains(_SPELLED) & ~left.str.contains(r"^[\d.]+$") for left in leftovers.values())
    if is_spelled := any(each.any() for each in spelled):
        mark = _decimal_mark(cells)
        values = cells.select(_respelled(column, mark) for column in cells).cast(pl.Float32, strict=False)
        leftovers = _leftovers(cells, values)
    found = Numbers({}, {}, [], {}, {}, {}, {})
    for column in values:
        name, unread = column.name, leftovers.get(column.name, pl.Series())
        if not column.count() and not cells[name].count():
            found.rejected[name] = EMPTY
        elif len(unread) > max(1, len(cells) // 100) or not column.count():
            example = unread[0] if len(unread) else cells[name].drop_nulls()[0]
            found.rejected[name] = f"holds text, such as {example[:40]!r}"
        else:
            numbers = column.to_numpy()
            numbers = np.where(np.abs(numbers) < _LARGEST, numbers + 0, np.nan)  # + 0: no minus zero
            _take_out_marks(numbers, name, found)
            found.columns[name] = numbers
            if is_spelled and (cell := _guessed_thousands(cells[name], column)):
                found.grouped[name] = cell
            if len(unread):
                found.notes.append(f"{name}: {len(unread)} not numbers, such as {unread[0][:40]!r}; taken as missing")
            if cells[name].count() - column.count() > max(1, len(cells) // 100):
                words = cells[name].filter(column.is_null()).drop_nulls()
                found.worded[name] = f"text, such as {words[0][:40]!r}, in {len(words):,} of {len(cells):,} rows"
    return found


def _guessed_thousands(cells: pl.Series, values: pl.Series) -> str | None:
    """A column shows that 1.234 is thousands by a cell such as 1.234,5, or by passing through the hundreds."""
    guessed = cells.filter(cells.str.contains(_MAY_BE_THOUSANDS) & (values.abs() >= 1000))
    hundreds = cells.filter(values.abs().is_between(100, 998) & cells.str.contains(r"^\D?\d+$"))
    is_shown = hundreds.n_unique() > 1 or cells.filter(values.is_not_null()).str.contains(r"[.,]\d{3}[.,]").any()
    return guessed[0] if len(guessed) and not is_shown else None


def _take_out_marks(numbers: Floats, name: str, found: Numbers) -> None:
    if marks := find_marks(numbers):
        numbers[np.isin(numbers, marks)] = np.nan
    said = [f"{mark:.7g}" for mark in marks]
    for mark, rows in list(small_marks(numbers, name)):
        if has_inertia(name):
            numbers[rows] = np.nan
            said.append(f"a leap to {mark}")
        else:
            found.doubted[name] = str(mark)
    if said:
        found.marked[name] = " and ".join(said)


def exact_numbers(column: pl.Series, cells: pl.DataFrame) -> Floats:
    """One of the columns in double precision, as a clock needs."""
    values = column.cast(pl.Float64, strict=False)
    if column.filter(values.is_null()).str.contains(_SPELLED).any():
        mark = _decimal_mark(cells.gather_every(1 + len(cells) // 1000))
        values = column.to_frame().select(_respelled(column, mark)).to_series().cast(pl.Float64, strict=False)
    return np.where(np.isfinite(numbers := values.to_numpy()), numbers, np.nan)


def blurs(values: Floats, mean_square: float) -> bool:
    """Whether single precision adds over a hundredth to changes of this size."""
    return float(np.spacing(np.fmax.reduce(np.abs(values)))) ** 2 / 6 > mean_square / 100


def is_blurred(values: Floats, column: pl.Series, cells: pl.DataFrame) -> bool:
    """Whether a column moves by too little for its size."""
    if not blurs(values, _mean_square_step(values)) or column.n_unique() < 3:
        return False
    steps = _mean_square_step(np.where(np.isnan(values), np.nan, exact_numbers(column, cells)))
    return steps > 0 and blurs(values, steps)


def _mean_square_step(values: Floats) -> float:
    steps = np.diff(values[~np.isnan(values)]).astype(np.float64)
    return float(np.mean(steps**2)) if len(steps) else 0.0


def _leftovers(cells: pl.DataFrame, values: pl.DataFrame) -> dict[str, pl.Series]:
    """Cells with digits that did not become numbers. Those without, such as n/a, are plainly missing values."""
    odd = (
        cells[column.name].filter(column.is_null()) for column in values if column.count() < cells[column.name].count()
    )
    return {column.name: column.filter(column.str.contains(r"\d")) for column in odd}


def _decimal_mark(cells: pl.DataFrame) -> str:
    everything = _digits(pl.concat(cells.get_columns()))
    says = _says(everything)
    doubtful = everything.filter(everything.str.contains(r"^\d{1,3},\d{3}$"))
    if len(doubtful) and not any(says.values()):
        raise InvalidInput(f"the comma in {doubtful[0]!r} may mark decimals or thousands; save it with decimal points")
    return "," if says[","] > says["."] else "."


def _digits(cells: pl.Series) -> pl.Series:
    return cells.drop_nulls().str.replace_all(rf"^[-+{_MINUS}]|{_SPACES}", "")


def _says(digits: pl.Series) -> dict[str, int]:
    """By mark, the numbers that can be read only with it for their decimals: 1,5 or 0,125 or 1.234,5, but not 1,234."""
    return {
        mark: int(
            digits.str.contains(
                rf"^([\d{other}]*[{mark}](\d{{1,2}}|\d{{4,}})|(0|\d{{4,}}|\d+[{other}]\d{{3}})[{mark}]\d+)([eE].*)?$"
            ).sum()
        )
        for mark, other in (".,", ",.")
    }


def _respelled(column: pl.Series, mark_of_file: str) -> pl.Expr:
    """A column's own numbers have the last word. A writer leaves the marks of one that it takes for text."""
    digits = _digits(column)
    marks = "".join(mark for mark, count in _says(digits).items() if count > len(digits) // 100) or mark_of_file
    cell = pl.lit(column).str.replace(_MINUS, "-", literal=True)
    between = _SPACES[:-1] + "".join(mark for mark in ".," if mark not in marks) + "]"
    grouped = cell.str.contains(rf"^[-+]?[1-9]\d{{0,2}}({between}\d{{3}})+([{marks}]\d*)?$")
    spelled = pl.when(grouped).then(cell.str.replace_all(between, "")).otherwise(cell)
    return spelled.str.replace(f"[{marks}]", ".").alias(column.name)
