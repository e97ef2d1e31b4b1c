"""Logs that were joined into one file, and whose headers differ. Each row is read under its own header."""

import csv
import io
import itertools
import re
from collections import Counter
from collections.abc import Iterator, Sequence

from evoring.model.errors import InvalidInput
from evoring.pitch.logs.names import tells_time

Row = list[str]
_VALUE = re.compile(r"[-+\u2212]?[.,]?\d[\d\WTZE]*", re.IGNORECASE)  # a number, a date or a time


def under_one_header(
    header: Row, body: str, separator: str, target: str, reader: int, notes: list[str]
) -> tuple[Row, str] | None:
    """The columns of all sections, and the body with every cell under its name. The header still parts the sections.

    None if all headers are alike, or if a section's cells cannot be matched with its names beyond doubt.
    """

    def is_header(row: Row, above: Row) -> bool:
        """A row of data may hold the target's name too, as that of an event or a mode."""
        is_named = target.casefold() in _keys(row)
        if not is_named or reader < 3:
            return is_named
        return (sum(map(bool, row)) > 1 or len(row) == 1) and (row == header or not is_data(row, above, target))

    candidates = re.finditer(re.escape(target), body, re.IGNORECASE)
    lines = (body[body.rfind("\n", 0, each.start()) + 1 : body.find("\n", each.end())] for each in candidates)
    named = list(_rows(iter(dict.fromkeys(lines)), separator))
    if reader > 2 and any(_ends_in_another_header(row, header) for row in named):
        _refuse_header_within_row(body, header, separator)
    if all(not is_header(row, header) or _keys(row) == _keys(header) for row in named):
        return None
    sections: list[tuple[Row, list[Row]]] = [(header, [])]
    for row in _rows(iter(body.split("\n")), separator):
        if is_header(row, sections[-1][0]):
            sections.append((row, []))
        else:
            sections[-1][1].append(row)
    if not all(_is_plain(names, rows, target) for names, rows in sections):
        return None
    if reader > 2 and (torn := _torn_rows(sections)):
        if len(torn) > max(len(sections), sum(len(rows) for _, rows in sections) // 100):  # each may be cut off
            return None
        notes.append(f"rows with fewer or more cells than the rest, left out: {len(torn)}, from row {torn[0]}")
    spelling = {name.casefold(): name for names, _ in reversed(sections) for name in names}
    columns = list(dict.fromkeys(key for names, _ in sections for key in _keys(names)))
    merged, text = [spelling[key] for key in columns], io.StringIO()
    writer = csv.writer(text, delimiter=separator, lineterminator="\n")
    for number, (names, rows) in enumerate(sections):
        keys, width = _keys(names), _usual_width(rows)
        writer.writerows([merged] if number else [])
        for row in rows:  # one of another width may have its cells in the wrong columns, and becomes a gap
            cells = dict(zip(keys, row, strict=False)) if len(row) == width else {}
            writer.writerow([cells.get(key, "") for key in columns] if row else [])
    return merged, text.getvalue()


def _ends_in_another_header(row: Row, header: Row) -> bool:
    if len(row) <= len(header) or not has_values(row, header):
        return False
    cells, keys = _keys(row), _keys(header)
    words = itertools.takewhile(lambda cell: not _VALUE.fullmatch(cell), reversed(cells))
    return len({*words} & {*keys} - {""}) > 1 and cells[1 - len(keys) :] != keys[1:]


def _refuse_header_within_row(body: str, header: Row, separator: str) -> None:
    """A file that lacks its last newline leaves the next file's header on the line of its last row."""
    rows = filter(None, _rows(iter(body.split("\n")), separator))
    for number, (row, below) in enumerate(itertools.pairwise(rows), 1):
        if len(below) < len(_keys(row)) and _ends_in_another_header(row, header):
            raise InvalidInput(f"its row {number} ends in a header with other columns; put that on a line of its own")


def _rows(lines: Iterator[str], separator: str) -> Iterator[Row]:
    return (split(line, separator) for line in lines)


def split(line: str, separator: str) -> Row:
    if len(line) >= csv.field_size_limit():
        return []
    return [" ".join(cell.split()) for cell in next(csv.reader([line], delimiter=separator, skipinitialspace=True))]


def _keys(names: Row) -> Row:
    """A spreadsheet pads the narrower section with empty cells."""
    return "\n".join(names).casefold().rstrip("\n").split("\n")


def has_values(row: Sequence[str], names: Sequence[str] = ()) -> bool:
    """Whether it is a row of data. Some of the `names` may be numbers."""
    return any(_VALUE.fullmatch(cell) and cell not in names for cell in row)


def is_data(row: Sequence[str], header: Sequence[str], target: str) -> bool:
    """Data may name columns, as an autopilot's modes do, and a header may have numbers for names. It is a header if
    names that the `header` above has fill most of it, or include the clock's, or stand in the target's column."""
    if not has_values(row, header):
        return False
    keys, cells = ([cell.casefold() for cell in line] for line in (header, row))
    known = {cell for cell in {*cells} & {*keys} if cell and not _VALUE.fullmatch(cell)}
    is_under_target = any(key == target.casefold() and cell in known for key, cell in zip(keys, cells, strict=False))
    return len(known) < 2 or not (2 * len(known) > len(row) or any(map(tells_time, known)) or is_under_target)


def _torn_rows(sections: list[tuple[Row, list[Row]]]) -> list[int]:
    """The numbers of the rows of data that are not as wide as the others of their section."""
    torn, first = [], 1
    for _, lines in sections:
        rows, width = list(filter(None, lines)), _usual_width(lines)
        torn += [number for number, row in enumerate(rows, first) if len(row) != width and has_values(row)]
        first += len(rows) + 1
    return torn


def _usual_width(rows: list[Row]) -> int:
    return max(Counter(map(len, filter(None, rows))).items(), key=lambda each: each[1], default=(0, 0))[0]


def _is_plain(names: Row, rows: list[Row], target: str) -> bool:
    """Its names are distinct, its rows are as wide as they, and no row of units could differ from another section's."""
    keys = _keys(names)
    first = next(filter(any, rows), ["0"] * len(keys))
    if len(set(keys) - {""}) < len(keys) or len(first) < len(keys) or any(first[len(keys) :]):
        return False
    return not re.fullmatch(r"\D+", first[keys.index(target.casefold())])
