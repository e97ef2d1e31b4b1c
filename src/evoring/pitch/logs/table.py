"""The cells of a log, wherever its header stands and whatever separates its columns."""

import codecs
import csv
import re
from pathlib import Path
from typing import NamedTuple

import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.options import hint

FILE_BYTES = 512 * 1024 * 1024
_COLUMNS = 2000
_HEADER_LINES = 100
_CELLS_LOST = 4  # a last row that lacks as many is cut off, in whatever order the columns now stand
_SEPARATORS = ",;\t|"
_QUOTED_CELL = re.compile(rf'(?<![^{_SEPARATORS}\n])"[^"]{{0,200}}"(?![^{_SEPARATORS}\n])')
_OVERFLOW = "\n"  # no column of a header line can have this name


class Table(NamedTuple):
    cells: pl.DataFrame  # text without padding; null where empty
    notes: list[str]


def read_table(path: Path, target: str) -> Table:
    """The header is the line that names the target. Empty rows and a cut-off last row are dropped."""
    *head, rest = [*_text(path).split("\n", _HEADER_LINES), ""][: _HEADER_LINES + 1]
    head = _QUOTED_CELL.sub(lambda cell: cell[0].replace("\n", " "), "\n".join(head)).split("\n")  # wrapped names
    line, separator, names = _header(head, target)
    body = "\n".join([*head[line + 1 :], rest])
    if '"' in body:
        body = body.replace(f'{separator} "', f'{separator}"')  # a quote counts only at the start of its cell
    columns = [name or f"\n{index}" for index, name in enumerate(names)] + [_OVERFLOW]
    try:
        cells = pl.read_csv(
            (separator * len(names) + "\n" + body).encode(),  # the first row sets the width
            has_header=False,
            separator=separator,
            schema=dict.fromkeys(columns, pl.String),
            truncate_ragged_lines=True,
        )
    except pl.exceptions.PolarsError as error:
        cause = str(error).splitlines()[0][:120]
        raise InvalidInput(f"it is not valid CSV; a quote may be unclosed ({cause})") from None
    cells = cells.select(pl.all().str.strip_chars()).select(pl.when(pl.all() != "").then(pl.all()))
    cells = cells.filter(pl.any_horizontal(pl.all().is_not_null()))
    notes: list[str] = []
    cells = _without_cut_rows(_without_overflow(cells, separator, notes), notes)
    if cells.is_empty():
        raise InvalidInput("it has no rows below its header")
    return Table(cells[[name for name in names if name]], notes)


def _text(path: Path) -> str:
    try:
        if path.stat().st_size > FILE_BYTES:
            raise InvalidInput(f"it is larger than the limit of {FILE_BYTES // 2**20} MiB; split it into flights")
        content = path.read_bytes()
    except OSError as error:
        raise InvalidInput(f"it cannot be read: {error.strerror}") from None
    if content.startswith((b"PK\3\4", b"\xd0\xcf\x11\xe0", b"\x1f\x8b")):
        raise InvalidInput("it is a workbook or an archive; save or unpack it as CSV")
    wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = content.decode("utf-16" if wide else "utf-8-sig", errors="replace").replace("\0", "")  # left by a power cut
    if not text or text.isspace():
        raise InvalidInput("it is empty")
    return text.replace("\r\n", "\n").replace("\r", "\n") if "\r" in text else text


def _header(lines: list[str], target: str) -> tuple[int, str, list[str]]:
    readings = [
        (
            index,
            separator,
            [" ".join(name.split()) for name in next(csv.reader([line], delimiter=separator, skipinitialspace=True))],
        )
        for index, line in enumerate(lines)
        if len(line) < csv.field_size_limit()
        for separator in _SEPARATORS
        if target.casefold() in line.casefold()
    ]
    readings = [reading for reading in readings if target.casefold() in map(str.casefold, reading[2])]
    if not readings:
        words = {word.strip(' "') for line in lines[:5] for word in line[:5000].replace(";", ",").split(",")}
        nearest = hint(target, sorted(word for word in words if word[:1].isalpha()))
        raise InvalidInput(f"none of its first {_HEADER_LINES} lines names a column {target!r}{nearest}")
    index, separator, names = max(readings, key=lambda reading: sum(map(bool, reading[2])))  # not a title
    if len(names) > _COLUMNS:
        raise InvalidInput(f"it has {len(names)} columns; the limit is {_COLUMNS}")
    folded = [name.casefold() for name in names]
    if folded.count(target.casefold()) > 1:
        raise InvalidInput(f"it has two columns named {target!r}")
    repeats = [folded[:at].count(name) for at, name in enumerate(folded)]
    return (
        index,
        separator,
        [f"{name} ({n + 1})" if name and n else name for name, n in zip(names, repeats, strict=True)],
    )


def _without_overflow(cells: pl.DataFrame, separator: str, notes: list[str]) -> pl.DataFrame:
    """A row with too many cells has them in the wrong columns. It is emptied, and so becomes a gap."""
    overflowing = cells[_OVERFLOW].count()
    if overflowing > max(1, len(cells) // 100):
        cause = "; if commas are also decimal marks, save it with semicolons" if separator == "," else ""
        raise InvalidInput(f"{overflowing} rows have more cells than the header has names{cause}")
    if overflowing:
        notes.append(f"rows with more cells than the header, left out: {overflowing}")
        cells = cells.select(pl.when(pl.col(_OVERFLOW).is_null()).then(pl.all()).name.keep())
    return cells


def _without_cut_rows(cells: pl.DataFrame, notes: list[str]) -> pl.DataFrame:
    """A spreadsheet pads a cut-off row with empty cells, so the sign of one is what it lacks of the row above."""
    filled = [{at for at, cell in enumerate(row) if cell} for row in cells.tail(4).iter_rows()]
    cut = 0
    while len(filled) > 1:
        last, above = filled.pop(), filled[-1]
        if max(last, default=-1) >= max(above, default=-1) and len(above - last) < _CELLS_LOST:
            break
        cut += 1
    if cut:
        notes.append("the last row is incomplete, and left out")
    return cells.head(len(cells) - cut)
