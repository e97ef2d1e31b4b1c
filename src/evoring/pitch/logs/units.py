"""The units that a log states for its columns. They are compared, and never converted."""

import re
from collections import Counter
from collections.abc import Sequence

_SPELLINGS = {
    "deg": "° degs degree degrees", "rad": "rads radian radians", "mrad": "", "cdeg": "",
    "deg/s": "°/s dps", "rad/s": "", "rpm": "1/min rev/min", "hz": "", "mhz": "", "%": "pct percent",
    "kt": "kts kn knot knots kias ktas", "km/h": "kph kmh", "mph": "mi/h", "m/s": "mps", "cm/s": "",
    "ft/s": "fps", "ft/min": "fpm", "g": "gs", "m/s2": "m/s/s", "ft/s2": "ft/s/s",
    "ft": "feet foot", "m": "mt meter meters metre metres", "cm": "", "mm": "", "km": "", "nm": "nmi", "mi": "",
    "degc": "°c c celsius", "degf": "°f f fahrenheit", "k": "kelvin",
    "inhg": "hg inch in", "hpa": "mbar mb", "pa": "", "kpa": "", "bar": "", "psi": "",
    "gal": "gals gallons", "l": "liters litres", "gal/h": "gph", "l/h": "lph", "kg": "", "lb": "lbs",
    "v": "volt volts", "mv": "", "a": "amp amps", "ma": "", "s": "sec secs seconds", "ms": "", "us": "",
}  # fmt: skip
_KNOWN = {word: unit for unit, words in _SPELLINGS.items() for word in (unit, *words.split())}
_NONE = {"", "-", "enum", "bool", "ident", "none", "n/a"}
_OTHER_SIZE = 15  # a radian is 57 degrees, and a calm flight changes a few times less than a rough one
_IN_A_NAME = re.compile(r"[(\[]([^()\[\]]+)[)\]]$")


def stated_units(names: Sequence[str], rows: Sequence[Sequence[str]]) -> dict[str, str]:
    """From the one of these rows beside the header that is a row of units, or of long names that end in them."""
    spelled = max(([_unit(cell) for cell in row] for row in rows), key=_known)
    if not _are_units(spelled):
        spelled = max(([_sure_unit(cell) for cell in row] for row in rows), key=_known)
        spelled = spelled if len(spelled) >= len(names) else []
    return {name.casefold(): unit for name, unit in zip(names, spelled, strict=False) if name and unit}


def doubt_of_unit(target: str, mean_square: float, usual: float, others: str) -> str:
    """In words, if the target's changes are of another size than is usual. A unit need not be stated, or be right."""
    if not (mean_square and usual) or 1 / _OTHER_SIZE < (ratio := (mean_square / usual) ** 0.5) < _OTHER_SIZE:
        return ""
    size = f"{ratio:.0f} times more" if ratio > 1 else f"{1 / ratio:.0f} times less"
    return f"its column {target!r} changes {size} than in {others}, and is of no use if it has another unit"


def _are_units(row: list[str]) -> bool:
    """Most are listed, or else repeat, as names do not. A date's and a time's are none."""
    counts = Counter(filter(None, row))
    likely = sum(count for unit, count in counts.items() if unit in _SPELLINGS or count > 1)
    return len(row) >= 2 and _known(row) > 0 and 2 * likely >= counts.total() - 2


def _sure_unit(cell: str) -> str:
    """In a row that may be one of names, where a single letter is no unit."""
    unit = _unit(cell)
    return unit if unit in _SPELLINGS and len(cell.strip()) > 1 else ""


def _known(row: list[str]) -> int:
    return sum(unit in _SPELLINGS for unit in row)


def _unit(cell: str) -> str:
    text = (found[1] if (found := _IN_A_NAME.search(cell)) else cell).casefold()
    text = re.sub(r"\b(baro|msl|wgs|agl|mag|true)\b|[#^\s]", "", text).replace("²", "2").replace("\ufffd", "°")
    text = re.sub(r"/sec(ond)?", "/s", re.sub(r"/(hr|hour)", "/h", text))
    top, slash, bottom = text.partition("/")
    text = _KNOWN.get(text) or _KNOWN.get(top, top) + slash + bottom
    return "" if text in _NONE or text[0].isdigit() else text
