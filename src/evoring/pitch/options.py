"""The `[problem.options]` of the pitch problem."""

import difflib
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from evoring.model.errors import InvalidInput
from evoring.model.search import PITCH_READER

Seconds = Annotated[float, Meta(ge=0, le=3600)]
Condition = Annotated[str, Meta(pattern=".=.|^$")]


class LogOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How to read a log."""

    time: str | None = None  # the column that shows gaps; none: found by its name and its values
    time_unit: Literal["ns", "us", "ms", "s", "min", "h", "days"] | None = None
    step_s: Annotated[float, Meta(gt=0, le=3600)] | None = None  # between rows, where no clock tells
    where: Condition | tuple[Condition, ...] = ()  # COLUMN=VALUE: the rows of one sensor
    encoding: str | None = None
    # A run keeps the rules that it began with, so that its scores stay comparable. Those of 1 date from before 0.4.0,
    # and those of 2 from 0.4.0. Those of 3 leave out no row on a guess (journal/guesses-about-logs.md).
    # Those of 4 also read compressed logs beside plain ones.
    reader: Annotated[int, Meta(ge=1, le=PITCH_READER)] = PITCH_READER

    def __post_init__(self) -> None:
        try:
            b"a".decode(self.encoding or "utf-8", errors="replace")
        except (LookupError, ValueError):
            raise ValueError(f"{self.encoding!r} is no encoding; try one such as cp1252 or shift_jis") from None


class DataOptions(LogOptions, frozen=True, kw_only=True):
    data: str | tuple[str, ...] = ()  # logs, folders of logs or patterns; none: generated flights
    target: str = "Pitch"
    channels: tuple[str, ...] = ()  # none: every usable one
    horizon: Annotated[int, Meta(ge=1, le=600)] = 1  # in rows
    validation: tuple[str, ...] = ()  # names of logs; none: chosen so as to hold a fifth of the rows
    test: tuple[str, ...] = ()
    # Written into a run file when it is made: what each flight has been used for (logs/splits.py).
    split: dict[str, Annotated[str, Meta(pattern=r"^(training|validation|test)( [0-9a-f]{1,8}| [0-9a-f]{64})*$")]] = {}
    earlier_channels: tuple[str, ...] = ()  # likewise: of the run that it is a fork of, whose networks read them
    seed: Annotated[int, Meta(ge=0)] = 0  # of the generated flights
    flights: Annotated[int, Meta(ge=3, le=1000)] = 30  # how many to generate


class Options(DataOptions, frozen=True, kw_only=True):
    cost_s: Annotated[float, Meta(ge=0.05, le=2)] | None = None  # the most that an evaluation may take
    input_charge: Annotated[float, Meta(ge=0, le=10)] = 0.1  # in standard errors of the validation skill
    max_weights: Annotated[int, Meta(ge=2)] | None = None  # the smallest network has a weight and a bias
    burn_s: Seconds = 0.0  # each evaluation burns CPU until it has used this much
    sleep_s: Seconds = 0.0  # each evaluation sleeps until it has lasted this long


def parse_options(given: Mapping[str, object]) -> Options:
    for name in given:
        if name not in Options.__struct_fields__:
            raise InvalidInput(f"the pitch problem has no option {name!r}{hint(name, Options.__struct_fields__)}")
    try:
        return msgspec.convert(given, Options)
    except msgspec.ValidationError as error:
        raise InvalidInput(f"an option of the pitch problem is wrong: {error}".replace("`$.", "`")) from None


def options_for_new_log(search: Mapping[str, object], **given: object) -> LogOptions:
    """The search's, unless others are given. That its own logs had some rate says nothing of this one."""
    inherited = {name: search[name] for name in LogOptions.__struct_fields__ if name in search and name != "step_s"}
    return parse_options(inherited | {name: value for name, value in given.items() if value is not None})


def hint(wrong: str, valid: Iterable[str]) -> str:
    by_folded = {name.casefold(): name for name in valid}
    nearest = difflib.get_close_matches(wrong.casefold(), by_folded, n=1, cutoff=0.3)
    return f"; the nearest is {by_folded[nearest[0]]!r}" if nearest else ""
