"""What a column's name suggests. A name only nominates a column; its values decide."""

import re
from functools import lru_cache

# Never inputs, and preferred as the clock, in this order.
PLAIN_TIMES = (
    "lcl time", "utc time", "timestamp", "datetime", "date time", "time", "time_s", "time (s)", "seconds", "t",
)  # fmt: skip
PLAIN_DATES = ("lcl date", "utc date", "date")

UNIT_S = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1.0, "min": 60.0, "h": 3600.0, "days": 86_400.0}
_UNITS = {
    word: unit
    for unit, spellings in {
        "ns": "ns nsec nsecs nanos nanosec nanosecond nanoseconds",
        "us": "us \N{GREEK SMALL LETTER MU}s usec usecs micros microsec microsecond microseconds",
        "ms": "ms msec msecs millis millisec millisecond milliseconds",
        "s": "s sec secs second seconds",
        "min": "min mins minute minutes",
        "h": "h hr hrs hour hours",
        "days": "day days",
    }.items()
    for word in spellings.split()
}
_TIME = re.compile(r"\w*time(stamp)?|timer|stamp|clock|elapsed|epoch|utc|zulu|gmt|unix|tow|itow|gms|hobbs|zeit|temps")
_RUN_TOGETHER = re.compile(r"(time(?:stamp)?)(ns|us|ms|s|sec|utc)\b")
_SHORT_TIMES = {"t", "ts"}
_QUALIFIERS = {"gps", "lcl", "local", "system", "sys", "sim", "boot", "since", "of", "week", "start", "in", "field"}
_METERS = {"hobbs", "tach", "engine", "remaining", "offset", "ofst", "eta", "ete"}
_CALENDAR = {"date", "year", "month", "week"}
_COUNTS = {
    "index", "idx", "count", "counter", "cnt", "frame", "sample", "seq", "sequence", "record", "row", "line", "label",
    "tick", "ticks", "iteration", "step", "packet", "id", "n", "no", "nr", "num", "number", "unnamed",
}  # fmt: skip
_NUMBERING = {"id", "no", "nr", "num", "number", "index", "idx", "name"}
_SENSORS = {"c", "i", "instance", "inst", "core", "lane", "sensor", "imu", "ahrs", "ekf", "source", "src", "device"}


@lru_cache(maxsize=4096)
def words(name: str) -> tuple[str, ...]:
    """TimeUS, time_us and "Time [us]" all have the words time and us."""
    name = {"hh": "h", "mm": "min", "ss": "s"}.get(name.casefold(), name)
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).casefold().replace("_", " ")
    return tuple(re.findall(r"[^\W\d]+", _RUN_TOGETHER.sub(r"\1 \2", spaced)))


def unit_in(text: str) -> str | None:
    """The last one, as in "Time of day (ms)"."""
    spelled = words(text)
    units = [_UNITS[word] for at, word in enumerate(spelled) if word in _UNITS and spelled[at - 1] != "of"]
    return units[-1] if units else None


@lru_cache(maxsize=4096)
def tells_time(name: str) -> bool:
    """Hour meters and dates too, but not a rate such as "VSpd (ft/min)"."""
    spelled = set(words(name))
    if any(map(_TIME.fullmatch, spelled)) or spelled & _CALENDAR:
        return True
    known = _UNITS.keys() | _SHORT_TIMES
    return bool(spelled & known) and spelled <= known | _QUALIFIERS | _METERS


def may_be_clock(name: str) -> bool:
    return tells_time(name) and not _METERS.intersection(words(name))


def is_date(name: str) -> bool:
    return "date" in words(name) and "time" not in words(name)


def counts(name: str) -> bool:
    return name == "#" or bool(_COUNTS.intersection(words(name)))


def names_flight(name: str) -> bool:
    return set(words(name)) - _NUMBERING in ({"flight"}, {"flightid"}, {"sortie"}, {"session"})


def names_instance(name: str) -> bool:
    """A source or a device may be another aircraft."""
    return names_sensor(name) and not {"source", "src", "device"}.intersection(words(name))


def names_sensor(name: str) -> bool:
    spelled = set(words(name)) - _NUMBERING
    return bool(spelled) and spelled <= _SENSORS
