"""Reads the objectives, constraints and metrics that a program has written.

The last mention of a figure counts. If that is no number the evaluation fails, since an earlier one would be wrong.
"""

import codecs
import json
import math
import mmap
import os
import re
from collections import deque
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput
from evoring.model.search import Count, stays_inside

STDOUT = "stdout"
_TAIL_BYTES = 65_536
_NUMBER = re.compile(rb"([+-]?(?:\d+\.?\d*|\.\d+))(?:[eEdDqQ]([+-]?\d+)|([+-]\d{3}))?")
_CELL = rb'"[^"]*"|[^\s,;"()\[\]]+%b|(?:^|(?<=[,;]))(?=\s*[,;])'  # quoted, plain or empty
_QUALIFIER = re.compile(rb"(?:([A-Za-z_]+) |(?<=[\w)])( ?[/*+^] ?))\Z")  # as in "delta Cd" and "Cl/Cd"
_WORD = rb"[^\s,;}]+(?:,\d+)?"  # with a decimal comma, so that "1,5" is not read as 1

Content = bytes | mmap.mmap


class Unreadable(Exception):
    pass


class Figure(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    file: str = STDOUT
    label: str = ""  # by default, the figure's name
    pattern: str = ""
    column: Count | None = None  # of the last line
    at_least: float = -math.inf
    at_most: float = math.inf


class Figures:
    def __init__(self, result: str | dict[str, Figure], objectives: tuple[str, ...]) -> None:
        self._is_one_file = isinstance(result, str)
        self._figures = dict.fromkeys(objectives, Figure(result)) if isinstance(result, str) else result
        self._objectives = tuple(self._figures) if len(objectives) == len(self._figures) == 1 else objectives
        self.files = tuple(sorted({os.path.normpath(each.file) for each in self._figures.values()}))
        if missing := [name for name in self._objectives if name not in self._figures]:
            raise InvalidInput(f"`result` does not say where to find {missing[0]}; give each objective an entry there")
        if outside := [name for name in self.files if os.path.isabs(name) or not stays_inside(name)]:
            raise InvalidInput(f"the result {outside[0]} must lie in the evaluation's folder, or all would share it")
        for name, figure in self._figures.items():
            if sum(map(bool, (figure.label, figure.pattern, figure.column))) > 1:
                raise InvalidInput(f"the result {name} may have only one of label, pattern and column")
            try:
                if figure.pattern and re.compile(figure.pattern.encode()).groups != 1:
                    raise re.error("it needs one group in parentheses, around the number")
            except re.error as error:
                raise InvalidInput(f"the pattern of the result {name} is wrong: {error}") from None

    def read(self, folder: Path, stdout: Path) -> Result:
        """Raises Unreadable."""
        contents = {each.file: _content(each.file, folder, stdout) for each in self._figures.values()}
        words = {name: _find(name, each, contents[each.file]) for name, each in self._figures.items()}
        if self._is_one_file and {*words.values()} == {None}:
            words = self._unnamed(*contents.popitem())
        found = {name: _number(name, self._figures[name], word) for name, word in words.items()}
        excess = (
            max(0.0, each.at_least - found[name], found[name] - each.at_most) for name, each in self._figures.items()
        )
        fitness = [found[name] for name in self._objectives]
        metrics = {name: each for name, each in found.items() if name not in self._objectives}
        return Result(fitness if len(fitness) > 1 else fitness[0], metrics=metrics, violation=math.fsum(excess))

    def _unnamed(self, file: str, content: Content) -> dict[str, bytes | None]:
        """The last line has a number for each objective, or else the whole file has."""
        rows, names = _rows(content), self._objectives
        for words in (*rows[-1:], [word for row in rows for word in row]):
            if len(words) == len(names):
                return dict(zip(names, words, strict=True))
        state = f"its last line is {_shown(b' '.join(rows[-1]))}" if rows else "it is empty"
        raise Unreadable(
            f"{file} has no line `{names[0]} = NUMBER`, and does not end with {len(names)} "
            f"number{'s' * (len(names) > 1)} alone: {state}"
        )


def _content(name: str, folder: Path, stdout: Path) -> Content:
    """A solver's log may not fit in memory."""
    if not (path := stdout if name == STDOUT else folder / name).is_file():
        raise Unreadable(f"the command wrote no file {name}")
    with path.open("rb") as file:
        if (head := file.read(3)).startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            return (head + file.read()).decode("utf-16", errors="replace").encode()
        if head == codecs.BOM_UTF8 or not head:
            return file.read()
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


def _cells(line: bytes) -> list[bytes]:
    """Between semicolons, a comma is a decimal one."""
    return [each.strip(b'" ') for each in re.findall(_CELL % (rb"(?:,\d\w*)?" * (b";" in line)), line)]


def _rows(content: Content) -> list[list[bytes]]:
    """The words of its last lines, without comments."""
    lines = content[-_TAIL_BYTES:].splitlines()[len(content) > _TAIL_BYTES :]
    return list(filter(None, (_cells(line) for line in lines if not line.lstrip().startswith(b"#"))))


def _column_of(label: bytes, content: Content, last: list[bytes]) -> int | None:
    """If the file ends with a table that has such a heading."""
    for line in content[:_TAIL_BYTES].splitlines() if last and _NUMBER.fullmatch(last[0]) and label not in last else ():
        heads = _cells(line.lstrip(b"# ")) if label in line else []
        if label in heads and len(heads) == len(last) and not any(map(_NUMBER.fullmatch, heads)):
            return heads.index(label) + 1
    return None


def _find(name: str, figure: Figure, content: Content) -> bytes | None:
    label, last = (figure.label or name).encode(), next(reversed(_rows(content)), [])
    if column := figure.column or (not figure.pattern and _column_of(label, content, last)):
        return b"".join(last[column - 1 : column])
    if figure.pattern:
        found = deque(re.finditer(figure.pattern.encode(), content, re.MULTILINE), maxlen=1)
        return (found[0][1] or b"").strip() if found else None
    if content[:1] == b"{":
        with suppress(ValueError, KeyError):  # a key at the top goes before a nested one
            return json.dumps(json.loads(content[:])[label.decode()]).encode()
    return _last_mention(label, figure.file, content)


def _last_mention(label: bytes, file: str, content: Content) -> bytes | None:
    """`final Cd` may be the figure and `delta Cd` another, so neither overrules a plain `Cd`."""
    spellings = (
        rb"""(?<![\w.-])%b["']?[ \t]*[=:][ \t]*(%b|)""" % (name := re.escape(label), _WORD),  # also in JSON
        rb"^[ \t]*%b[ \t]+(\S+)[ \t\r]*$" % name,
        rb"^[ \t]*(\S+)[ \t]+%b[ \t\r]*$" % name,  # as for Dakota
    )
    last = plain = None
    qualifier = ""
    for found in re.finditer(b"|".join(spellings), content, re.MULTILINE):
        before = _QUALIFIER.search(content[max(0, found.start() - 40) : found.start()])
        if not (before and before[2]):
            last, qualifier = b"".join(found.groups(b"")), before[0].decode() if before else ""
            plain = plain if before else last
    if plain not in (None, last):
        raise Unreadable(
            f"{file} has both `{label.decode()}` and, later, `{qualifier}{label.decode()}`; "
            "say which counts with a longer label or a pattern"
        )
    return last


def _number(name: str, figure: Figure, word: bytes | None) -> float:
    """Fortran writes 1.5D+02, and leaves the letter out of 0.15-100."""
    if not word:
        what = (
            f"column {figure.column} in its last line" if figure.column else f"line `{figure.label or name} = NUMBER`"
        )
        raise Unreadable(f"{figure.file} has no {f'match for the pattern of {name}' if figure.pattern else what}")
    parts = _NUMBER.fullmatch(word)
    if not (parts and math.isfinite(number := float(b"%be%b" % (parts[1], parts[2] or parts[3] or b"0")))):
        raise Unreadable(f"{figure.file} gives {name} as {_shown(word)}, which is no finite number")
    return number


def _shown(text: bytes) -> str:
    return repr(text[:80].decode(errors="replace"))
