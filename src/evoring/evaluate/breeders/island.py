"""What `breed` may see beside its parents."""

from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any

import msgspec

from evoring.model.candidate import Candidate, Structure
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.peer.orders import Call


class Failure(msgspec.Struct, frozen=True):
    """A child whose evaluation raised, crashed or timed out."""

    id: str
    structure: Structure
    parents: tuple[str, ...]
    error: str  # one line
    traceback: str  # with what it printed last
    notes: dict[str, Any]


class Island(msgspec.Struct, frozen=True):
    failures: Sequence[Failure] = ()  # the latest first
    elites: Sequence[Candidate] = ()  # a few at random, of other niches than the first parent's; the best first


current: ContextVar[Island] = ContextVar("island")
outside_a_call: Island | None = Island()  # None in a process that has loaded a search without breeders


def island_of(call: Call, candidate: Callable[[Record], Candidate]) -> Island:
    failures = [
        Failure(id.hex(), msgspec.json.decode(structure), tuple(map(bytes.hex, parents)), *rest)
        for id, structure, parents, *rest in map(msgspec.structs.astuple, call.failures)
    ]
    return Island(failures, list(map(candidate, call.elites)))


def island() -> Island:
    """The island that the running call of `breed` breeds for. Outside a ring it is empty."""
    if (found := current.get(outside_a_call)) is None:
        raise InvalidInput("evoring.island() needs breeders; set `breeders = 1` or more under [problem]")
    return found
