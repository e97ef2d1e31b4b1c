"""Fills in `{name}`. Only the parameters' names count, so a deck's other braces need no escape.

No text ever becomes code. Where a shell would parse it, text that is not plain is passed in a variable, or refused.
"""

import re
from collections.abc import Iterable, Mapping
from typing import Any

from evoring.model.errors import InvalidInput

SEED = "seed"
_PLAIN = re.compile(r"[\w@%+=:,./-]+")
_FORMAT = r"[<>^]?[+ ]?0?(?P<width>\d*)(?:\.\d+)?[deEfFgGs]"
_QUOTED = r"""\\.|'[^']*'|"(?:\\.|[^"\\])*"|`[^`]*`|<<.*"""
_TAKES_CODE = re.compile(r"-[a-z]*c|-e|--eval")  # as in `bash -lc`, `python -c` and `perl -e`

Values = Mapping[str, Any]


class Placeholders:
    def __init__(self, names: Iterable[str]) -> None:
        named = rf"(?P<name>{'|'.join(map(re.escape, {*names, SEED}))})(?P<keys>(?:\.\w+)*)(?::(?P<format>{_FORMAT}))?"
        self._pattern = rf"(?<!\$)(?<!\$\{{)\{{(?P<twice>\{{ *)?{named}(?(twice) *\}})\}}"

    def found_in(self, text: str) -> set[str]:
        """Each as it is written."""
        return {each[0] for each in re.finditer(self._pattern, text)}

    def name_in(self, placeholder: str) -> str:
        return re.sub(self._pattern, r"\g<name>", placeholder)

    def fill(self, text: str, values: Values, code: str = "") -> str:
        """`code` says what the text is, if a program will run it."""
        return re.sub(self._pattern, lambda found: _text(found, values, code), text)

    def command(self, command: str | list[str], values: Values) -> tuple[list[str], dict[str, str]]:
        """The arguments, and variables that they need."""
        if isinstance(command, list):
            places = (f"the argument of {each}" * bool(_TAKES_CODE.fullmatch(each)) for each in ("", *command))
            return [self.fill(word, values, place) for word, place in zip(command, places, strict=False)], {}
        variables: dict[str, str] = {}

        def filled(part: re.Match[str]) -> str:
            is_quoted = part[0][0] in "'\""
            if not (alone := re.fullmatch(self._pattern, part[0][1:-1] if is_quoted else part[0])):
                return self.fill(part[0], values, "a longer quotation in the command")
            if not (_has_odd_text(_value(alone, values)) or is_quoted):
                return _text(alone, values)
            variables[name := f"EVORING_TEXT_{len(variables)}"] = _text(alone, values)
            return f'"${name}"'

        return ["/bin/sh", "-c", re.sub(f"{_QUOTED}|{self._pattern}", filled, command, flags=re.DOTALL)], variables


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


def _has_odd_text(value: Any) -> bool:
    return any(isinstance(each, str) and not _PLAIN.fullmatch(each) for each in _items(value))


def _text(found: re.Match[str], values: Values, code: str = "") -> str:
    """A float has all its digits, and a list has spaces between its items.

    A value may not shift fixed columns. A width that not even 0 fits, as in `1.6e`, is no column's.
    """
    items = _items(value := _value(found, values))
    if code and _has_odd_text(value):
        raise InvalidInput(
            f"{found[0]} would put {value!r:.80} into {code}, where it could run as code. Make it a word of the "
            "command, and have the script read that argument"
        )
    if not all(isinstance(each, str | int | float) for each in items):
        raise InvalidInput(f"cannot fill in {found[0]}, as {value!r:.80} is no number or text; name a part of it")
    words = (str(each).lower() if isinstance(each, bool) else each for each in items)
    try:
        texts = [format(each, found["format"] or "") for each in words]
    except ValueError:
        raise InvalidInput(f"cannot fill in {found[0]}, as that format does not fit {value!r:.80}") from None
    width, widest = int(found["width"] or 0), max(texts, key=len, default="")
    if width and len(widest) > width and (found["format"][-1] == "s" or len(f"{0:{found['format']}}") <= width):
        raise InvalidInput(f"cannot fill in {found[0]}, as {widest:.80} takes {len(widest)} columns")
    return " ".join(texts)
