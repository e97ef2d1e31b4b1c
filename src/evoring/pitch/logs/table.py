"""The cells of a log, wherever its header stands and whatever separates its columns."""

import codecs
import gzip
import io
import itertools
import re
import zlib
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl

from evoring.model.errors import InvalidInput
from evoring.pitch.arrays import Ints, Mask
from evoring.pitch.data.dataset import WARM_UP
from evoring.pitch.logs import shifts
from evoring.pitch.logs.names import counts, tells_time
from evoring.pitch.logs.remarks import Remarks
from evoring.pitch.logs.sections import has_values, split, under_one_header
from evoring.pitch.logs.units import stated_units
from evoring.pitch.options import LogOptions, hint

FILE_BYTES = 512 * 1024 * 1024
_COLUMNS = 2000
_GZIP = b"\x1f\x8b"
_HEADER_LINES = 100
_CELLS_LOST = 4  # a last row that lacks as many is cut off, in whatever order the columns now stand
_SETTLED_ROWS = 5  # a fault of the whole file shows by then
_SEPARATORS = ",;\t|"
_QUOTED_CELL = re.compile(rf'(?<![^{_SEPARATORS}\n])"[^"]{{0,200}}"(?![^{_SEPARATORS}\n])')
_NO_NUMBER = re.compile(r"#DIV/0!|-?1\.#(IND|INF|[QS]NAN)0*")  # as spreadsheets and Windows programs write it
_OVERFLOW = "\n"  # no column of a header line can have this name
_END = "\1"  # a cell that is added to each line, to tell cells that are absent from those that are empty
_PLACE = "\nplace"
_UNREADABLE = "\ufffd"
_ENCODING_ADVICE = "it is not UTF-8, or not what the option encoding says; name its encoding, such as cp1252"

Units = dict[str, str]


class Table(NamedTuple):
    cells: pl.DataFrame  # text without padding; null where empty
    units: dict[str, str]  # what stands just above or below each name
    unnamed: list[str]  # columns that hold something and have no name
    headers: Mask  # rows that repeat the header
    numbers: Ints  # of each row, from 1 below the header; only blank lines do not count
    after_hole: Mask  # rows that follow one of empty cells
    stated: dict[str, str]  # the units, by case-folded name
    twins: dict[str, str]  # columns whose names differ only in case, as they were written

    def head(self, rows: int) -> "Table":
        cells, headers, numbers = self.cells.head(rows), self.headers[:rows], self.numbers[:rows]
        return self._replace(cells=cells, headers=headers, numbers=numbers, after_hole=self.after_hole[:rows])


def read_table(path: Path, target: str, options: LogOptions, remarks: Remarks) -> Table:
    """The header is the line that names the target. Empty rows and a cut-off last row are dropped."""
    rest = _text(path, options)
    rest = _without_byte_order_marks(rest, target) if options.reader > 2 and "\ufeff" in rest else rest
    *head, rest = [*rest.split("\n", _HEADER_LINES), ""][: _HEADER_LINES + 1]
    head = _QUOTED_CELL.sub(lambda cell: cell[0].replace("\n", " "), "\n".join(head)).split("\n")  # wrapped names
    line, separator, written = _header(head, target, options.reader)
    body = "\n".join([*head[line + 1 :], rest])
    del rest  # a log may be large
    has_units_above = line and len(split(head[line - 1], separator)) >= len(written) > 1
    may_differ = options.reader > 1 and not has_units_above
    if may_differ and (joined := under_one_header(written, body, separator, target, options.reader, remarks.notes)):
        written, body = joined
        remarks.notes.append("its headers name different columns, and each part is read under its own")
    higher, above = (split(head[at], separator) if at >= 0 else [] for at in (line - 2, line - 1))
    given = _with_long_names(written, above if _is_names(above, written) else higher, remarks)
    names, twins = _distinct(given, options, remarks)
    if _UNREADABLE in head[line]:
        remarks.assume(f"some names are garbled, as {_ENCODING_ADVICE}")
    if '"' in body:
        body = body.replace(f'{separator} "', f'{separator}"')  # a quote counts only at the start of its cell
        body = _without_stray_quotes(body, separator, len(names)) if options.reader > 2 else body
    if trailing := _trailing_cells(body, separator, names):
        remarks.assume(f"each row has {trailing} more cells than the header; the last {trailing} are taken as unnamed")
    names += [""] * trailing
    cells, widths, numbers = _cells(body, separator, names)
    if cells.is_empty():
        raise InvalidInput("it has no rows below its header")
    target_at = [name.casefold() for name in names].index(target.casefold())
    headers = shifts.repeated_headers(cells, numbers, written, above, target_at, options.reader)
    later_units = _units_of_later_parts(cells, numbers, headers, given) if options.reader > 2 else {}
    cells = _without_cut_rows(
        _without_overflow(cells, numbers, separator, remarks.notes), widths, remarks.notes, options.reader
    )
    cells = _without_shifted(cells, widths[: len(cells)], numbers, names, remarks, options.reader)
    unnamed = [f"column {at + 1}" for at, name in enumerate(names) if not name and cells.to_series(at).count()]
    below = [cell if cell and not any(map(str.isdigit, cell)) else "" for cell in cells.row(0)]
    units = {name: under or over for name, under, over in zip(names, below, [*above, *[""] * len(names)], strict=False)}
    first = [cell or "" for cell in cells.row(0)[: len(names)]] if below[target_at] else []
    stated = _agreed(stated_units(given, [first, above, higher]), later_units)
    cells = cells[[name for name in names if name]].with_row_index(_PLACE)
    cells = _chosen_rows(cells, options.where)
    at = cells[_PLACE].to_numpy()
    holes = (numbers - np.arange(len(numbers)))[at]
    after_hole = np.diff(holes, prepend=holes[:1]) > 0
    return Table(cells.drop(_PLACE), units, unnamed, headers[at], numbers[at], after_hole, stated, twins)


def _units_of_later_parts(cells: pl.DataFrame, numbers: Ints, headers: Mask, names: list[str]) -> dict[int, Units]:
    """What is stated beside each repeated header, by the number of its row."""
    found = {}
    for at in np.flatnonzero(headers).tolist():
        beside = [near for near in (at + 1, at - 1, at - 2) if 0 <= near < len(cells)]
        rows = [[cell or "" for cell in cells.row(near)[: len(names)]] for near in beside]
        found[int(numbers[at])] = stated_units(names, [*itertools.filterfalse(has_values, rows), []])
    return found


def _agreed(units: Units, later: dict[int, Units]) -> Units:
    for row, stated in later.items():
        for name, unit in stated.items():
            if units.setdefault(name, unit) != unit:
                raise InvalidInput(
                    f"the unit of its column {name!r} changes from {units[name]} to {unit} at row {row}; "
                    "save each part as a file of its own"
                )
    return units


def _without_stray_quotes(body: str, separator: str, width: int) -> str:
    """The parser would take an inch mark for the start of a quotation, and the rows up to the next for one cell."""
    if not any(line.count('"') % 2 for line in body.split("\n")):
        return body

    def takes_in_rows(found: re.Match[str]) -> bool:
        """The later lines of a note hold words, or are narrower than a row."""
        end = body.find("\n", found.end())
        lines = body[found.start() : end if end >= 0 else None].replace('"', "").split("\n")[1:]
        rows = [row for line in lines if has_values(row := split(line, separator))]
        return len(rows) > 1 or any(len(row) >= width for row in rows)

    def mended(found: re.Match[str]) -> str:
        if "\n" in found[0] and found[0].count(separator) >= width - 1 and takes_in_rows(found):
            row = body.count("\n", 0, found.start()) + 1
            raise InvalidInput(f"a quote may be unclosed, as one in its row {row} takes in later rows; remove it")
        return found[0] if len(found[0]) > 1 else "\N{DOUBLE PRIME}"

    inner = rf"[^{separator}\n]"
    return re.sub(rf'(?<!{inner})"[^"]*(?:""[^"]*)*"|(?<={inner})"', mended, body)


def _cells(body: str, separator: str, names: list[str]) -> tuple[pl.DataFrame, Ints, Ints]:
    """The rows that hold something, how many cells each had, and their numbers."""
    columns = [name or f"\n{index}" for index, name in enumerate(names)] + [_OVERFLOW]
    try:
        cells = pl.read_csv(
            f"{separator * len(names)}\n{body}\n".encode().replace(b"\n", f"{separator}{_END}\n".encode()),
            has_header=False,
            separator=separator,
            schema=dict.fromkeys([*columns, _END], pl.String),  # as wide as the first row
            truncate_ragged_lines=True,
        )
    except pl.exceptions.PolarsError as error:
        cause = str(error).splitlines()[0][:120]
        raise InvalidInput(f"it is not valid CSV; a quote may be unclosed ({cause})") from None
    ends = (pl.when(pl.nth(at) == _END).then(at) for at in range(len(columns)))
    widths = cells.select(pl.coalesce(*ends, len(columns))).to_series()
    cells = cells.drop(_END).select(pl.all().str.strip_chars())
    cells = cells.select(pl.when((pl.all() != "") & (pl.all() != _END)).then(pl.all()))
    is_filled = cells.select(pl.any_horizontal(pl.all().is_not_null())).to_series()
    numbers = (is_filled | (widths > 1) | (len(names) == 1)).cum_sum().cast(pl.Int64) - 1  # the first row is ours
    return cells.filter(is_filled), widths.filter(is_filled).to_numpy(), numbers.filter(is_filled).to_numpy()


def _check_size(size_bytes: int) -> None:
    if size_bytes > FILE_BYTES:
        raise InvalidInput(f"it is larger than the limit of {FILE_BYTES // 2**20} MiB; split it into flights")


def _unpacked(content: bytes) -> bytes:
    try:
        content = gzip.GzipFile(fileobj=io.BytesIO(content)).read(FILE_BYTES + 1)
    except (OSError, EOFError, zlib.error):
        raise InvalidInput("it is a gzip archive that is damaged or cut off") from None
    _check_size(len(content))
    return content


def _text(path: Path, options: LogOptions) -> str:
    try:
        _check_size(path.stat().st_size)
        content = path.read_bytes()
    except OSError as error:
        raise InvalidInput(f"it cannot be read: {error.strerror}") from None
    if content.startswith(_GZIP) and options.reader > 1:
        content = _unpacked(content)
    if content.startswith((b"PK\3\4", b"\xd0\xcf\x11\xe0", _GZIP)):
        raise InvalidInput("it is a workbook or an archive; save or unpack it as CSV")
    if content.startswith((b"ULog", b"\xa3\x95", b"FMT,")):
        raise InvalidInput("it is a PX4 or ArduPilot log of many kinds of message; export the one that you need as CSV")
    wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = content.decode(options.encoding or ("utf-16" if wide else "utf-8"), errors="replace").removeprefix("\ufeff")
    text = text.replace("\0", "")  # left by a power cut
    if options.reader > 2 and (".#" in text or "#DIV/0!" in text):
        text = _NO_NUMBER.sub("#N/A", text)
    if not text or text.isspace():
        raise InvalidInput("it is empty")
    return text.replace("\r\n", "\n").replace("\r", "\n") if "\r" in text else text


def _without_byte_order_marks(text: str, target: str) -> str:
    """Each of some joined files had one, and may have lacked a last newline. A pasted cell may begin with one too."""

    def cells(line: str) -> list[str]:
        return [cell.strip(' "').casefold() for cell in re.split(f"[{_SEPARATORS}]", line)]

    def parted(line: re.Match[str]) -> str:
        parts = line[0].split("\ufeff")
        for at, (before, after) in enumerate(itertools.pairwise(map(cells, parts.copy()))):
            is_start = len(after) > 1 and (target.casefold() in after or "" != after[0] == opening)
            parts[at] += "\n" if before[-1][-1:].isdigit() or (is_start and has_values(before)) else ""
        return "".join(parts)

    opening = cells(text[: text.find("\n")])[0]
    return re.sub("(?m)^.*\ufeff.*", parted, text)


def _header(lines: list[str], target: str, reader: int) -> tuple[int, str, list[str]]:
    readings = [
        (index, separator, split(line, separator))
        for index, line in enumerate(lines)
        if target.casefold() in line.casefold()
        for separator in _SEPARATORS
    ]
    readings = [reading for reading in readings if target.casefold() in map(str.casefold, reading[2])]
    if not readings:
        cells = (re.split(r"[|]" if "|" in line else r"[,;\t]", line[:5000]) for line in lines[:5])
        words = {word.strip(' "') for line in cells for word in line}
        nearest = hint(target, sorted(word for word in words if word[:1].isalpha()))
        garbled = f"; {_ENCODING_ADVICE}" if any(_UNREADABLE in line for line in lines) else ""
        raise InvalidInput(f"none of its first {_HEADER_LINES} lines names a column {target!r}{nearest}{garbled}")
    if reader > 2:  # a wider line further down is a later flight's header, or a row that names an event
        last = next((each[0] for each in readings if _heads_rows(lines, *each)), len(lines))
        readings = [each for each in readings if each[0] <= last + 1]  # short names may stand below long ones
    index, separator, names = max(readings, key=lambda reading: sum(map(bool, reading[2])))  # not a title
    if len(names) > _COLUMNS:
        raise InvalidInput(f"it has {len(names)} columns; the limit is {_COLUMNS}")
    if [name.casefold() for name in names].count(target.casefold()) > 1:
        raise InvalidInput(f"it has two columns named {target!r}")
    return index, separator, names


def _heads_rows(lines: list[str], index: int, separator: str, names: list[str]) -> bool:
    """Whether enough rows for a prediction follow these names. The first may hold units."""
    rows = [split(line, separator) for line in lines[index + 1 :] if line.strip()][1 : 1 + WARM_UP]
    fitting = sum(len(row) == len(names) and has_values(row) for row in rows)
    is_header = 2 * sum(map(bool, names)) > max(2, len(names)) and not has_values(names)
    return is_header and fitting == WARM_UP


def _is_names(line: list[str], header: list[str]) -> bool:
    """Not a title, which is shorter, nor units, which repeat."""
    return len(line) >= len(header) and len({*line} - {""}) >= 0.9 * max(2, len(line) - 1) and line[0][:1] != "#"


def _with_long_names(names: list[str], above: list[str], remarks: Remarks) -> list[str]:
    """Garmin's G3X has a line of long names above the short ones, and many columns have only the long one."""
    taken = {name.casefold() for name in names}
    if not _is_names(above, names):
        return names
    pairs = itertools.zip_longest(names, above, fillvalue="")
    filled = [name or (long if long.casefold() not in taken else "") for name, long in pairs]
    remarks.long_names = {name.casefold() for name in filled} - taken
    return filled


def _distinct(names: list[str], options: LogOptions, remarks: Remarks) -> tuple[list[str], dict[str, str]]:
    """Also gives the twins. Case does not matter in a name, so nothing would say which of them is meant."""
    seen: Counter[str] = Counter()
    distinct = []
    for name in names:
        seen[name.casefold()] += 1
        distinct.append(f"{name} ({seen[name.casefold()]})" if name and seen[name.casefold()] > 1 else name)
    spellings = Counter(name.casefold() for name in set(names))
    twins, wheres = {}, [options.where] if isinstance(options.where, str) else options.where
    asked = {text.partition("=")[0].strip().casefold() for text in (options.time or "", *wheres)}
    for name, ours in zip(names, distinct, strict=True):
        if spellings[name.casefold()] > 1:
            both = " and ".join(repr(each) for each in sorted(set(names)) if each.casefold() == name.casefold())
            twins[ours] = f"cannot be told from another, as {both} differ only in case; rename one"
            if name.casefold() in asked:
                raise InvalidInput(f"its column {name!r} {twins[ours]}")
        elif name and seen[name.casefold()] > 1:
            remarks.caveats[ours.casefold()] = f"several columns are named {name!r}, and are told apart by their order"
    return distinct, twins


def _trailing_cells(body: str, separator: str, names: list[str]) -> int:
    """How many cells every row has after the last name; 0 if the surplus may lie elsewhere and shift the columns."""
    lines = body[: 2**16].split("\n", 41)[1:-1]
    if all(line.count(separator) < len(names) for line in lines):
        return 0
    rows = [split(line, separator) for line in lines if line.strip()]
    widths = Counter(map(len, rows)).most_common(1)
    if not widths or widths[0][0] <= len(names) or widths[0][1] < 0.95 * len(rows):
        return 0
    rows = [row for row in rows if len(row) == widths[0][0]]
    surplus = widths[0][0] - len(names)
    if not any(cell for row in rows for cell in row[len(names) :]) or surplus > _COLUMNS:
        return 0
    if separator == "," and not any(re.fullmatch(r"[-+]?\d*[.,]\d+.*", cell) for row in rows for cell in row):
        return 0  # the commas may be decimal marks
    for at in range(min(len(names), surplus + 1)):
        may_rise = not names[at] or tells_time(names[at]) or counts(names[at])
        if not may_rise and all(_rises([row[column] for row in rows]) for column in (0, at)):
            raise InvalidInput(
                f"each row has {surplus} more cells than the header, and {names[at]!r} rises like a clock or a count, "
                "so the first column may be the one that lacks a name; name every column"
            )
    return surplus


def _rises(cells: list[str]) -> bool:
    """As times of day do, or numbers with even steps."""
    if all(cell.count(":") == 2 for cell in cells):
        return cells[0] != cells[-1]
    numbers = pl.Series(cells).str.replace(",", ".", literal=True).cast(pl.Float64, strict=False).to_numpy()
    return len(cells) > 2 and bool(np.ptp(np.diff(numbers)) < 0.5 * np.diff(numbers).min())


def _chosen_rows(cells: pl.DataFrame, where: str | tuple[str, ...]) -> pl.DataFrame:
    """A row whose cell is empty is kept: it is that of another kind of sensor."""
    spelling = {name.casefold(): name for name in cells.columns}
    for condition in filter(None, [where] if isinstance(where, str) else where):
        name, _, value = map(str.strip, condition.partition("="))
        if name.casefold() not in spelling:
            raise InvalidInput(
                f"it has no column {name!r}, which the option where names{hint(name, cells.columns[1:])}"
            )
        column = cells[spelling[name.casefold()]]
        numbers = column.cast(pl.Float64, strict=False) == pl.Series([value]).cast(pl.Float64, strict=False)
        chosen = (column == value) | numbers.fill_null(False)
        if not chosen.any():
            raise InvalidInput(f"no row has {value!r} in its column {name!r}, as the option where asks")
        cells = cells.filter(chosen.fill_null(True))
    return cells


def _without_shifted(
    cells: pl.DataFrame, widths: Ints, numbers: Ints, names: list[str], remarks: Remarks, reader: int
) -> pl.DataFrame:
    """A few torn rows, whose cells are in the wrong columns, are emptied and so become a gap."""
    named = max(at for at, name in enumerate(names) if name) + 1
    if (absent := named - widths.max()) > 0:
        remarks.assume(
            f"each row has {absent} fewer cells than the header; the last {absent} columns are taken as empty"
        )
    if not (shifted := shifts.shifted_rows(cells, widths, named)).any():
        return cells
    first = numbers[shifted.argmax()]
    if reader > 2 and (count := _count_with_values(cells.filter(shifted))) > max(1, len(cells) // 100):
        raise InvalidInput(
            f"{count} rows have fewer or more cells than the rest and seem shifted, from row {first}; give each row "
            "a cell for every name, or save each part as a file of its own, under its own header"
        )
    remarks.assume(
        f"rows whose cells are shifted, as they have fewer or more, left out: {shifted.sum()}, from row {first}"
    )
    remarks.changes.add(shifts.CHANGED)
    return cells.select(pl.when(pl.lit(pl.Series(~shifted))).then(pl.all()).name.keep())


def _count_with_values(cells: pl.DataFrame) -> int:
    return sum(has_values([cell or "" for cell in row]) for row in cells.iter_rows())


def _without_overflow(cells: pl.DataFrame, numbers: Ints, separator: str, notes: list[str]) -> pl.DataFrame:
    """A row with too many cells has them in the wrong columns. It is emptied, and so becomes a gap."""
    overflowing = cells[_OVERFLOW].count()
    if overflowing > max(1, len(cells) // 100):
        first = numbers[cells[_OVERFLOW].is_not_null().to_numpy().argmax()]
        cause = "; if commas are also decimal marks, save it with semicolons" if separator == "," else ""
        if first > _SETTLED_ROWS:
            cause = f", from row {first}; if the columns change there, save each part as a file of its own"
        raise InvalidInput(f"{overflowing} rows have more cells than the header has names{cause}")
    if overflowing:
        notes.append(f"rows with more cells than the header, left out: {overflowing}")
        cells = cells.select(pl.when(pl.col(_OVERFLOW).is_null()).then(pl.all()).name.keep())
    return cells


def _without_cut_rows(cells: pl.DataFrame, widths: Ints, notes: list[str], reader: int) -> pl.DataFrame:
    """A spreadsheet pads a cut-off row with empty cells, so the sign of one is what it lacks of the row above."""
    filled = [{at for at, cell in enumerate(row) if cell} for row in cells.tail(4).iter_rows()]
    earlier, cut = cells.head(-4).tail(_HEADER_LINES), 0
    if reader > 2:  # a column that is often empty, such as one of events, tells nothing, unless it has settled since
        sparse = {at for at, column in enumerate(earlier) if column.null_count() > len(earlier) / 10}
        sparse &= {at for at, column in enumerate(earlier.tail(2 * WARM_UP)) if column.null_count()}
        filled = [row - sparse for row in filled] if len(filled[0] - sparse) > 1 else filled
    while len(filled) > 1:
        last, above = filled.pop(), filled[-1]
        if max(last, default=-1) >= max(above, default=-1) and len(above - last) < _CELLS_LOST:
            break
        cut += 1
    if reader > 2 and len(widths) > WARM_UP and np.mean(widths[-1 - _HEADER_LINES : -1] > widths[-1]) > 0.98:
        cut = max(cut, 1)  # its writer omits no empty cells
    if cut:
        notes.append("the last row is incomplete, and left out")
    return cells.head(len(cells) - cut)
