"""Numbers as programs print them."""

import math
import re

_NUMBER = re.compile(r"([+-]?(?:\d++\.?\d*+|\.\d++))(?:[eEdDqQ]([+-]?\d+))?|([+-]?\d*\.\d+)([+-]\d{3})", re.ASCII)
_NO_NUMBER = re.compile(r"[+-]?(?:nan\S*|inf(?:inity)?)|\*{2,}", re.IGNORECASE)
# With a decimal comma, or with commas between its thousands.
WITH_COMMAS = re.compile(r"[+-]?(?:(?:\d+|\d{1,3}(?:\.\d{3})+),\d+(?:[eE][+-]?\d+)?|\d{1,3}(?:,\d{3})+(?:\.\d*)?)")
_GOES_ON = re.compile(
    r"\d|\.\d|[^\S\n]?[eEdD][+-]?\d+(?![\w.]| *[=:])|[^\S\n]*[x*\xb7\xd7][^\S\n]*10| ?(?:[*/]|\+ |->) ?-?\d"
)
_INTEGER_GOES_ON = re.compile(r"[,']\d|[^\S\n\t]\d{3}(?!\d)")


class Unreadable(Exception):
    """Its arguments are the reason, and any lines that show it. Only those quote output, as viewers get the reason."""


def number_in(word: str) -> float | None:
    """Fortran writes 1.5D+02, and leaves the letter out of 0.15-100."""
    if not (parts := _NUMBER.fullmatch(word)):
        return None
    number = float(f"{parts[1] or parts[3]}e{parts[2] or parts[4] or 0}")
    return number if math.isfinite(number) else None


def is_numeric(word: str) -> bool:
    """Whether it stands where a number does, even if it cannot be read as one."""
    return bool(_NUMBER.fullmatch(word) or _NO_NUMBER.fullmatch(word) or WITH_COMMAS.fullmatch(word))


def rest_of(word: str, after: str) -> str:
    """What belongs to a number that is cut short, as `0` is of `0,3967`, and `1.5` of `1.5 x 10^3`."""
    is_integer = word.lstrip("+-").isdigit()
    if _NUMBER.fullmatch(word) and (rest := _GOES_ON.match(after) or (is_integer and _INTEGER_GOES_ON.match(after))):
        return rest[0] + re.split(r"\s", after[rest.end() :])[0]
    return ""
