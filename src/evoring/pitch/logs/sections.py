"""Logs that were joined into one file, and whose headers differ. Each row is read under its own header."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterator, Sequence

Row = list[str]
_VALUE = re.compile(r"[-+\u2212]?[.,]?\d[\d\WTZE]*", re.IGNORECASE)  # a number, a date or a time


def under_one_header(header: Row, body: str, separator: str, target: str, reader: int) -> tuple[Row, str] | None:
    """The columns of all sections, and the body with every cell under its name. The header still parts the sections.

    None if all headers are alike, or if a section's cells cannot be matched with its names beyond doubt.
    """

    def is_header(row: Row) -> bool:
        """A row of data may hold the target's name too, as that of an event or a mode."""
        is_named = target.casefold() in _keys(row)
        return is_named and (reader < 3 or ((sum(map(bool, row)) > 1 or len(row) == 1) and not has_values(row, header)))

    candidates = re.finditer(re.escape(target), body, re.IGNORECASE)
    lines = (body[body.rfind("\n", 0, each.start()) + 1 : body.find("\n", each.end())] for each in candidates)
    if all(not is_header(row) or _keys(row) == _keys(header) for row in _rows(lines, separator)):
        return None
    sections: list[tuple[Row, list[Row]]] = [(header, [])]
    for row in _rows(iter(body.split("\n")), separator):
        if is_header(row):
            sections.append((row, []))
        else:
            sections[-1][1].append(row)
    if not all(_is_plain(names, rows, target) for names, rows in sections):
        return None
    if reader > 2 and any(_is_ragged(rows) for _, rows in sections):
        return None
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


def _is_ragged(rows: list[Row]) -> bool:
    """The last row may be cut off."""
    return len({len(row) for row in list(filter(has_values, rows))[:-1]}) > 1


def _usual_width(rows: list[Row]) -> int:
    return max(Counter(map(len, filter(None, rows))).items(), key=lambda each: each[1], default=(0, 0))[0]


def _is_plain(names: Row, rows: list[Row], target: str) -> bool:
    """Its names are distinct, its rows are as wide as they, and no row of units could differ from another section's."""
    keys = _keys(names)
    first = next(filter(any, rows), ["0"] * len(keys))
    if len(set(keys) - {""}) < len(keys) or len(first) < len(keys) or any(first[len(keys) :]):
        return False
    return not re.fullmatch(r"\D+", first[keys.index(target.casefold())])
