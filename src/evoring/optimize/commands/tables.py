"""Finds a cell of a table, by its heading or by its column. Where two readings differ, it takes neither."""

import csv
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from evoring.optimize.commands.numbers import WITH_COMMAS, Unreadable, is_numeric, number_in

_DELIMITERS = "\t;|,"  # a line that has several is divided by the first
_QUOTED = r'(?<![^\s,;|])"(?:[^"]|"")*"'
_WORD = re.compile(rf"{_QUOTED}|\S+")
_UNIT = r"(?:\[[^\]]*\]|\([^)]*\))"
_HEADING = re.compile(rf"(?:{_QUOTED}|\S+)(?: {_UNIT}(?!\S))?")
_SPACED_HEADING = re.compile(r"\S+(?: \S+)*")
_RULE_OR_UNITS = re.compile(rf"(?:[-=+_~:#%\s,;|\u2500-\u257f]|{_UNIT})*+")
_COMMENT = re.compile(r"\s*[#%]+")
_LINES_OF_A_CELL, _LINES_BELOW_A_HEADING = 100, 20


class Cell(NamedTuple):
    word: str | None  # None: the table is ambiguous
    lines: tuple[str, ...]
    is_sure: bool = True  # that this is a table


class _Row(NamedTuple):
    line: str
    cells: list[str]


def under(label: str, lines: Sequence[str], at: int) -> Cell | None:
    """That of the last row, if the line is the heading of a table."""
    heading = _uncommented(lines[at])
    if delimiter := _delimiter_of(heading):
        heads = _cells(heading, delimiter)
    if delimiter == "\t" and not all(heads[1:]):  # they only align the columns
        delimiter = ""
    heads = heads if delimiter else _cells(heading, "")
    below = (lines[each] for each in range(at + 1, len(lines)))
    passed = []
    for line in itertools.islice(below, _LINES_BELOW_A_HEADING):
        if not (_RULE_OR_UNITS.fullmatch(line) or _COMMENT.match(line)):
            break
        passed.append(line)
    else:
        return None
    delimiter = "" if delimiter == "\t" and delimiter not in line else delimiter
    first = next(rows := _rows(itertools.chain([line], below), delimiter))
    columns = _columns(label, heads, first) if delimiter else _aligned_columns(label, heading, first)
    if columns is None or any(map(is_numeric, heads)) or any(_heads(each, delimiter, first) for each in passed):
        return None
    numeric = sum(map(is_numeric, first.cells))
    is_a_row = numeric >= min(2, len(first.cells)) and (_begins_with_a_number(first) or 2 * numeric >= len(first.cells))
    if (delimiter and columns) or (numeric and is_a_row):  # a sentence often has one number
        last, is_clear = _last_row(first, rows, delimiter, heads)
        word = last.cells[min(columns)] if is_clear and len(columns) == 1 else None
        is_one_number = not columns and len(last.cells) == 1  # it may well be the figure, below a sentence
        return Cell(last.cells[0] if is_one_number else word, (lines[at], last.line), not is_one_number)
    word = first.cells[min(columns)] if columns else ""
    return Cell(word, (lines[at], line), is_sure=False) if is_numeric(word) else None


def _columns(label: str, heads: list[str], row: _Row, skipped: int = 0) -> set[int] | None:
    """None if no heading is the label, and none if the row does not fit the headings."""
    with_a_unit = re.compile(rf"{re.escape(label)}(?: {_UNIT}|\[[^\]]*\])")
    found = [at for at, each in enumerate(heads) if each == label]
    found = found or [at for at, each in enumerate(heads) if with_a_unit.fullmatch(each)]
    return {skipped + at for at in found if skipped + len(heads) == len(row.cells)} if found else None


def _aligned_columns(label: str, heading: str, row: _Row) -> set[int] | None:
    """A heading may have spaces, and pandas and R print an index that has none. Of several, the cell below counts."""
    spans = [each.span() for each in _WORD.finditer(row.line)]
    start = heading.rindex(label)
    below = {at for at, (left, right) in enumerate(spans) if left < start + len(label) and start < right}
    readings = [[each.strip('"') for each in how.findall(heading)] for how in (_WORD, _HEADING, _SPACED_HEADING)]
    if all(_columns(label, each, row) is None for each in readings):
        return None
    columns = {at for each in readings for at in _columns(label, each, row) or ()}
    if spans[0][1] <= len(heading) - len(heading.lstrip()):
        columns |= below & {at for each in readings for at in _columns(label, each, row, skipped=1) or ()}
    return columns & below or columns if heading.count(label) == 1 else columns


def _last_row(last: _Row, rows: Iterator[_Row], delimiter: str, heads: list[str]) -> tuple[_Row, bool]:
    """And whether it is clear that this is whole, and is the last. A message may interrupt a table."""
    width = len(last.cells)
    before: _Row | None = None  # the last line that is no row
    torn: _Row | None = None
    is_elsewhere = False  # in a table of another width
    for row in (each for each in rows if not _RULE_OR_UNITS.fullmatch(each.line)):
        is_comment, numeric = bool(_COMMENT.match(row.line)), sum(map(is_numeric, row.cells))
        is_counted, has_a_count = _begins_with_a_number(last), _begins_with_a_number(row)
        fits = len(row.cells) == width and (_shape(row) == _shape(last) or bool(delimiter))  # but for its first cell
        is_alike = not is_comment and (has_a_count == is_counted or (has_a_count and fits and not before))
        goes_on = is_counted and (number_in(_first(row)) or 0) > (number_in(_first(last)) or 0)
        is_headed = bool(before and is_alike and numeric and _heads(before.line, delimiter, row))
        if not (is_alike and numeric and len(row.cells) == width and (is_counted or fits)):
            is_elsewhere |= is_headed
            if before:
                is_torn = goes_on and 2 * numeric > len(row.cells) and not is_elsewhere
            else:
                is_torn = is_counted or len(row.cells) == width or bool(delimiter and len(row.cells) > 1)
            is_named = numeric and fits and not (is_comment or is_elsewhere)  # as `final` is, below numbered rows
            is_named = is_named and not (before and (width < 3 or _heads(before.line, delimiter, row)))
            torn = row if (is_alike and is_torn) or (is_named and not is_alike) else torn
            before = row if not is_comment or _heads(row.line, delimiter, last) else before
        elif before and is_headed and (not goes_on or {*heads} & {*before.cells} - {""}):
            break
        elif before and (is_headed or not goes_on):
            return row, False
        else:
            last, before, torn, is_elsewhere = row, None, None, False
    return torn or last, not torn


def _shape(row: _Row) -> list[bool]:
    return list(map(is_numeric, row.cells[1:]))


def _heads(line: str, delimiter: str, row: _Row) -> bool:
    """Whether the line could be the row's heading."""
    line = _uncommented(line)
    readings = [_cells(line, delimiter)] if delimiter else [each.findall(line) for each in (_WORD, _HEADING)]
    fits = any(len(each) == len(row.cells) and not any(map(is_numeric, each)) for each in readings)
    return fits and not _RULE_OR_UNITS.fullmatch(line)


def in_column(column: int, lines: Sequence[str]) -> str:
    """Of the last line, from 1. Empty if it has none. Raises Unreadable."""
    if not (rows := [each for each in lines if each.strip() and not each.lstrip().startswith("#")]):
        return ""
    line = _last_record(rows)
    if not (delimiter := _delimiter_of(line)):
        return _at(column, words_of(line))
    cells, is_tight = _cells(line, delimiter), delimiter in ",;" and f"{delimiter} " not in re.sub(_QUOTED, "", line)
    records = [each.line for each in _rows(lines, delimiter)]
    above = (_uncommented(each) for each in records[::-1] if delimiter in each and each != line)
    heading = next((each for each in above if not any(map(is_numeric, _cells(each, delimiter)))), "")
    heads = _cells(heading, delimiter)
    is_headed = len(heads) == len(cells) and all(heads[1:] if delimiter == "\t" else ())
    if delimiter == "," and not is_headed and (word := _with_commas(column, line)) is not None:
        return word
    if is_tight and heading and f"{delimiter} " not in heading and not is_headed:
        raise Unreadable(f"has {len(cells)} cells in its last line, below {len(heads)} headings", heading, line)
    cell, word = _at(column, cells), _at(column, words_of(line, delimiter))
    has_a_vector = any(re.search(r"[(\[ ]", each) and all(map(is_numeric, words_of(each))) for each in cells)
    has_a_gap = delimiter == "\t" and not all(cells[:column])
    if has_a_vector and not (has_a_gap or '"' in line or (is_headed and is_tight)):
        return word
    if cell == word or is_headed or is_tight:
        return cell
    if column > len(cells) or len(words_of(cell)) > 1:
        return word
    raise Unreadable(f"has two readings of column {column} in its last line", line)


def _with_commas(column: int, line: str) -> str | None:
    """The column's word, if every comma that no space follows may be part of a number."""
    words = [each.rstrip(",").strip("()[]") for each in _WORD.findall(line)]
    numbers = [each for each in words if "," in each and not each.startswith('"')]
    is_csv = len(words) == 1 and (column > 1 or not re.fullmatch(r"[+-]?\d+,\d+(?:[eE][+-]?\d+)?", words[0]))
    if not numbers or is_csv or not all(map(WITH_COMMAS.fullmatch, numbers)):
        return None
    return _at(column, words) or numbers[-1]


def words_of(line: str, delimiter: str = "") -> list[str]:
    """Spaces and brackets divide them too, and an empty cell is one."""
    mark = re.escape(delimiter := delimiter or _delimiter_of(line))
    empty = rf"|(?:^|(?<={mark}))(?= *{mark})" if delimiter in (",", ";") else ""
    return [each.strip('" ') for each in re.findall(rf"{_QUOTED}|[^\s()\[\]{mark}]+{empty}", line)]


def _last_record(rows: list[str]) -> str:
    """A quoted cell of a CSV file may have several lines."""
    for count in range(2, min(len(rows), _LINES_OF_A_CELL) + 1) if rows[-1].count('"') % 2 else ():
        if (record := "\n".join(rows[-count:])).count('"') % 2 == 0:
            return record if "\n" not in re.sub(_QUOTED, "", record) else rows[-1]
    return rows[-1]


def _rows(lines: Iterable[str], delimiter: str) -> Iterator[_Row]:
    for line in (remaining := iter(lines)):
        record = line
        for _ in range(_LINES_OF_A_CELL if delimiter and '"' in line else 0):
            if not re.search(r'(?<![^\s,;|])"', re.sub(rf'{_QUOTED}(?!")', "", record)):
                break
            record += "\n" + next(remaining, "")
        yield _Row(record, _cells(record, delimiter))


def _cells(line: str, delimiter: str) -> list[str]:
    if not delimiter:
        return [each.strip('"') for each in _WORD.findall(line)]
    with suppress(csv.Error):
        record = line.rstrip(" ") if line.endswith(" ") else line
        return [each.strip() for each in next(csv.reader([record], delimiter=delimiter, skipinitialspace=True), [])]
    return []


def _delimiter_of(line: str) -> str:
    bare = re.sub(_QUOTED, '""', line).strip()
    return next((each for each in _DELIMITERS if each in bare), "")


def _uncommented(line: str) -> str:
    """The headings keep their places."""
    return " " * mark.end() + line[mark.end() :] if (mark := _COMMENT.match(line)) else line


def _first(row: _Row) -> str:
    return next(filter(None, row.cells), "")


def _begins_with_a_number(row: _Row) -> bool:
    return is_numeric(_first(row))


def _at(column: int, cells: list[str]) -> str:
    return "".join(cells[column - 1 : column])
