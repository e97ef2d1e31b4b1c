"""Reads the objectives, constraints and metrics that a program has written.

A figure is read exactly, or the evaluation fails. No earlier or neighbouring number stands in for it.
"""

import codecs
import json
import math
import mmap
import os
import re
from collections import deque
from pathlib import Path

import msgspec

from evoring.model.candidate import Result
from evoring.model.errors import InvalidInput
from evoring.model.search import Count, stays_inside
from evoring.optimize.commands import mentions, tables
from evoring.optimize.commands.numbers import Unreadable, number_in

STDOUT = "stdout"
TAIL_BYTES = 65_536  # in which a last line and its heading are looked for
NEAR_BYTES = 4_000_000  # on either side of a label's last place, and at the end
_COLOUR = re.compile(r"\x1b(?:\[[0-?]*[ -/]*[@-~]|\(B)")
_WORDS = re.compile(rb"(?m)^[ \t]*[A-Za-z#].*")

Content = bytes | mmap.mmap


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
        words: dict[str, str | None] = {}
        try:
            for name, figure in self._figures.items():
                words[name] = _find(name, figure, contents[figure.file])
        except Unreadable as error:
            reason, *lines = error.args
            raise Unreadable(f"{figure.file} {reason}; say what counts with a `pattern`", *lines) from None
        if self._is_one_file and {*words.values()} == {None}:
            words = self._unnamed(*contents.popitem())
        found = {name: _number(name, self._figures[name], word) for name, word in words.items()}
        excess = (
            max(0.0, each.at_least - found[name], found[name] - each.at_most) for name, each in self._figures.items()
        )
        fitness = [found[name] for name in self._objectives]
        metrics = {name: each for name, each in found.items() if name not in self._objectives}
        return Result(fitness if len(fitness) > 1 else fitness[0], metrics=metrics, violation=math.fsum(excess))

    def _unnamed(self, file: str, content: Content) -> dict[str, str | None]:
        """The last line has a number for each objective, or else the whole file has."""
        lines = (each for each in _last_lines(content) if each.strip() and not each.lstrip().startswith("#"))
        rows, names = list(map(tables.words_of, lines)), self._objectives
        for words in (*rows[-1:], [word for row in rows for word in row]):
            if len(words) == len(names):
                return dict(zip(names, words, strict=True))
        state = f"its last line is {_shown(' '.join(rows[-1]))}" if rows else "it is empty"
        raise Unreadable(
            f"{file} has no line `{names[0]} = NUMBER`, and does not end with {len(names)} "
            f"number{'s' * (len(names) > 1)} alone",
            f"({state})",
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


def _text(content: bytes) -> str:
    """Without colours. A progress bar begins each of its lines with a carriage return."""
    text = _COLOUR.sub("", content.decode(errors="replace"))
    return text.replace("\r\n", "\n").replace("\r", "\n").replace("\u2502", "|").replace("\u2503", "|")


def _last_lines(content: Content) -> list[str]:
    start = content.rfind(b"\n", 0, max(0, len(content) - TAIL_BYTES)) + 1
    return _text(content[start:]).split("\n")


def _near(label: str, content: Content) -> bytes:
    """Of the middle of a long table it has only the first line with words, which may be another table's heading."""
    if (place := max(content.rfind(each.encode()) for each in (label, json.dumps(label)))) < 0:
        return b""
    if content[:1000].lstrip()[:1] in (b"{", b"[") and content[-1000:].rstrip()[-1:] in (b"}", b"]"):
        return content[:]
    start, end, tail = (
        content.rfind(b"\n", 0, max(0, each)) + 1
        for each in (place - NEAR_BYTES, place + NEAR_BYTES, len(content) - NEAR_BYTES)
    )
    if not place < end < tail:
        return content[start:]
    words = _WORDS.search(content, end, tail)
    return content[start:end] + (words[0] + b"\n" if words else b"") + content[tail:]


def _find(name: str, figure: Figure, content: Content) -> str | None:
    if figure.column:
        return tables.in_column(figure.column, _last_lines(content))
    if not figure.pattern:
        return mentions.last_word(label := figure.label or name, _text(_near(label, content)))
    found = deque(re.finditer(figure.pattern.encode(), content, re.MULTILINE), maxlen=1)
    return _whole_word(found[0], content, figure.pattern) if found else None


def _whole_word(found: re.Match[bytes], content: Content, pattern: str) -> str:
    """Raises Unreadable if the pattern has passed over a number's sign or digits, unless it spells them out."""
    (start, end), taken = found.span(1), _text(found[1] or b"")
    before, after = _text(content[max(0, start - 20) : start]), _text(content[end : end + 40])
    first = re.search(r"\d\.?\Z" if "-(" in pattern else r"(?:\d\.?|(?<![\w-])-)\Z", before)
    is_cut = first and re.match(r"[\d.]", taken)
    may_have_a_comma = taken.strip(" +-").isdigit() and "," not in pattern
    goes_on = re.match(r"\.?\d|[eEdD][+-]?\d" + r"|,\d" * may_have_a_comma, after) and re.search(r"[\d.]\Z", taken)
    if is_cut or (end == found.end() and goes_on):
        raise Unreadable("has more of the number than is matched", (before + taken + after).strip(), f"({taken})")
    return taken.strip()


def _number(name: str, figure: Figure, word: str | None) -> float:
    if not word:
        what = (
            f"column {figure.column} in its last line" if figure.column else f"line `{figure.label or name} = NUMBER`"
        )
        raise Unreadable(f"{figure.file} has no {f'match for the pattern of {name}' if figure.pattern else what}")
    if (number := number_in(word)) is None:
        raise Unreadable(f"{figure.file} has no finite number for {name}", f"(it gives that as {_shown(word)})")
    return number


def _shown(text: str) -> str:
    return repr(text[:80])
