"""Makes sense of what `breed` and `random` return or raise, and trusts none of it."""

import functools
import math
import reprlib
import time
from collections.abc import Awaitable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import msgspec

from evoring.model import limits
from evoring.model.candidate import Child, Infeasible, RateLimited, structure_id
from evoring.model.costs import Receipt, checked_cost
from evoring.model.errors import InvalidInput

TOO_MANY_REQUESTS = 429
LONGEST_REST_S = 3600.0


class Unusable(InvalidInput):
    """A child or a result that has been paid for."""

    cost = 0.0


@contextmanager
def paid_for(cost: float) -> Iterator[None]:
    """If what it bought is refused, the cost counts all the same."""
    try:
        yield
    except InvalidInput as error:
        (unusable := Unusable(str(error))).cost = cost
        raise unusable from None


def named(made: object, fault: Exception | None) -> tuple[bytes, bytes, Receipt | None]:
    """Its id, its JSON and its receipt."""
    if fault:
        raise fault
    if isinstance(made, Child):
        with paid_for(cost := checked_cost(made.cost)):
            return *named(made.structure, None)[:2], Receipt(cost, _notes(made.notes))
    id, encoded = structure_id(made), _encode(made)
    if len(encoded) > 2 * limits.STRUCTURE_BYTES:  # "1.0," takes twice the room of its canonical form
        raise InvalidInput(f"the structure takes {len(encoded)} bytes; the limit is {limits.STRUCTURE_BYTES}")
    return id, encoded, None


def awaited(made: Any) -> object:
    """For an evaluator, which waits for each call."""
    return _loop().run_until_complete(made) if isinstance(made, Awaitable) else made


@functools.cache
def _loop() -> Any:
    import asyncio

    return asyncio.new_event_loop()


def _notes(notes: object) -> dict[str, Any]:
    try:
        if not isinstance(notes, Mapping):
            raise TypeError(f"they are {reprlib.repr(notes)}")
        if (size := len(encoded := _encode(dict(notes)))) > limits.NOTES_BYTES:
            raise InvalidInput(f"the notes take {size} bytes; the limit is {limits.NOTES_BYTES}")
        structure_id(checked := msgspec.json.decode(encoded, type=dict[str, Any]))  # which bounds their depth
        msgspec.msgpack.encode(checked)
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        raise InvalidInput(f"a child's notes must be a dict of JSON values: {error}") from None
    return checked


def cost_of(error: BaseException) -> float:
    return error.cost if isinstance(error, Infeasible | Unusable) else 0.0


def rest_s(error: BaseException) -> float | None:
    """None unless it is a rate limit, and 0 if that names no time.

    HTTP libraries keep the status and the headers on the error or on its `response`.
    """
    asked: Any = error.retry_after_s if isinstance(error, RateLimited) else None
    if not isinstance(error, RateLimited):
        for reply in (error, getattr(error, "response", None)):
            statuses = [getattr(reply, name, None) for name in ("status", "status_code")]
            if TOO_MANY_REQUESTS in [each for each in statuses if isinstance(each, int)]:
                break
        else:
            return None
        with suppress(AttributeError):
            asked = getattr(error, "response", reply).headers.get("Retry-After")  # type: ignore[union-attr]
    with suppress(TypeError, ValueError):
        if not math.isnan(seconds := float(asked)):
            return min(max(seconds, 0.0), LONGEST_REST_S)
    with suppress(TypeError, ValueError, OverflowError):
        from email.utils import mktime_tz, parsedate_tz  # only a rate limit needs it

        return min(max(mktime_tz(parsedate_tz(str(asked))) - time.time(), 0.0), LONGEST_REST_S)  # type: ignore[arg-type]
    return 0.0


def _plain(value: object) -> object:
    """Subclasses of the JSON scalars, such as numpy's float64."""
    for scalar in (float, int, str):
        if isinstance(value, scalar):
            return scalar(value)
    raise InvalidInput(f"JSON has no {type(value).__name__}")


_encode = msgspec.json.Encoder(enc_hook=_plain).encode
