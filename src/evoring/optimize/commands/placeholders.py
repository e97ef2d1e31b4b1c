"""Fills in `{name}`. Only the parameters' names count, so a deck's other braces need no escape.

No text ever becomes code. Where a shell would parse it, text that is not plain is passed in a variable, or refused.
"""

import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from evoring.model.errors import InvalidInput
from evoring.optimize.commands import shell

SEED = "seed"
_WIDTH = re.compile(r"(?:.?[<>=^])?[-+ ]?z?#?(\d*)")

Values = Mapping[str, Any]


class Placeholders:
    def __init__(self, names: Iterable[str]) -> None:
        longest_first = sorted({*names, SEED}, key=lambda name: (-len(name), name))
        named = rf"(?P<name>{'|'.join(map(re.escape, longest_first))})(?P<keys>(?:\.\w+)*)"
        self._pattern = (
            rf"(?<!\$)(?<!\$\{{)\{{(?P<twice>\{{ *)?{named}(?::(?P<format>[^{{}}\n]{{0,20}}?))?(?(twice) *\}})\}}"
        )

    def found_in(self, text: str) -> set[str]:
        """Each as it is written."""
        return {each[0] for each in self._all_in(text)}

    def name_in(self, placeholder: str) -> str:
        return re.sub(self._pattern, r"\g<name>", placeholder)

    def fill(self, text: str, values: Values, code: str = "", is_data: bool = True) -> str:
        """`code` says what the text is, if a program will run it, or may run it since it is not known for data."""
        place = shell.Place(code, is_data)
        return re.sub(self._pattern, lambda each: _text(each, values, place) if _is_one(each) else each[0], text)

    def command(self, command: str | list[str], values: Values) -> tuple[list[str], dict[str, str]]:
        """The arguments, and variables that they need."""
        if isinstance(command, list):
            places = shell.of_arguments([re.sub(self._pattern, "x", each) for each in command])
            return [self.fill(word, values, place) for word, place in zip(command, places, strict=True)], {}
        variables: dict[str, str] = {}

        def passed(text: str) -> str:
            variables[name := f"EVORING_TEXT_{len(variables)}"] = text
            return f'"${name}"'

        line, done, found = "", 0, list(self._all_in(command))
        for each, (code, is_quoted) in zip(
            found, shell.in_a_line(command, [each.span() for each in found]), strict=True
        ):
            texts = _texts(each, values, shell.Place(code))
            if is_quoted and not code:
                line, done = line + command[done : each.start() - 1] + passed(" ".join(texts)), each.end() + 1
            else:
                words = map(passed, texts) if shell.is_odd(_items(_value(each, values))) else texts
                line, done = line + command[done : each.start()] + " ".join(words), each.end()
        return ["/bin/sh", "-c", line + command[done:]], variables

    def _all_in(self, text: str) -> Iterator[re.Match[str]]:
        return filter(_is_one, re.finditer(self._pattern, text))


def _is_one(found: re.Match[str]) -> bool:
    """Whether what follows the name is a format of Python's. Raises InvalidInput if it may as well be a value."""
    if re.fullmatch(r" \d+(\.\d+)?", spec := found["format"] or ""):
        raise InvalidInput(
            f"{found[0]} may be a parameter with a format, or a table of the file's own. End the format with a letter "
            "such as `g`, or put a space after the first brace"
        )
    for sample in (0.0, 0, "") if not re.search(r"\d{5}", spec) else ():
        with suppress(ValueError):
            format(sample, spec)
            return True
    return False


def _value(found: re.Match[str], values: Values) -> Any:
    value = values[found["name"]]
    for key in found["keys"].split(".")[1:]:
        try:
            value = value[key if isinstance(value, Mapping | str) else int(key)]
        except (LookupError, TypeError, ValueError):
            raise InvalidInput(f"cannot fill in {found[0]}, as {value!r:.80} has no {key}") from None
    return value


def _items(value: Any) -> list[Any]:
    value = value.tolist() if hasattr(value, "tolist") else value
    return [item for each in value for item in _items(each)] if isinstance(value, list | tuple) else [value]


def _text(found: re.Match[str], values: Values, place: shell.Place) -> str:
    """A list has spaces between its items."""
    return " ".join(_texts(found, values, place))


def _texts(found: re.Match[str], values: Values, place: shell.Place) -> list[str]:
    """A float has all its digits.

    A value may not shift fixed columns. A width that not even 0 fits, as in `1.6e`, is no column's.
    """
    items, spec = _items(value := _value(found, values)), found["format"] or ""
    if not place.takes(items):
        raise InvalidInput(f"{found[0]} would put {value!r:.80} into {place.in_words()}")
    if not all(isinstance(each, str | int | float) for each in items):
        raise InvalidInput(f"cannot fill in {found[0]}, as {value!r:.80} is no number or text; name a part of it")
    words = [str(each).lower() if isinstance(each, bool) else each for each in items]
    try:
        texts = [format(each, spec) for each in words]
    except (ValueError, OverflowError):
        raise InvalidInput(f"cannot fill in {found[0]}, as that format does not fit {value!r:.80}") from None
    width = int(match[1] or 0) if (match := _WIDTH.match(spec)) else 0
    for word, text in zip(words, texts, strict=True):
        if len(text) > width > 0 and (isinstance(word, str) or len(format(type(word)(0), spec)) <= width):
            raise InvalidInput(f"cannot fill in {found[0]}, as {text:.80} takes {len(text)} columns")
    return texts
