"""Failed evaluations, grouped by cause. Errors that differ only in their numbers have one cause."""

import re
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from evoring.model.views import Cause, Failure, Failures

C = TypeVar("C", bound=Cause)

HEADLINE_CHARACTERS = 300
_NUMBER = re.compile(r"\b(?:0x[0-9a-f]+|[0-9a-f]{12,})\b|[-+]?\d+(?:\.\d+)?(?:e[-+]?\d+)?")


def cause_of(error: str) -> str:
    """Ids and addresses in hex are numbers too."""
    return _NUMBER.sub("#", error[:HEADLINE_CHARACTERS])


def latest(causes: Iterable[C]) -> list[C]:
    """The last of each cause, newest first."""
    by_cause = {cause_of(each.error): each for each in sorted(causes, key=lambda each: each.time)}
    return sorted(by_cause.values(), key=lambda each: -each.time)


def combined(failures: list[Failure]) -> list[Failure]:
    """Each cause with its latest example and the sum of its counts, the most frequent first."""
    counts: dict[str, Counter[int]] = {}
    for each in failures:
        counts.setdefault(cause_of(each.error), Counter()).update(each.peers)
    totals = ((each, counts[cause_of(each.error)]) for each in latest(failures))
    summed = (replace(each, count=peers.total(), peers=dict(sorted(peers.items()))) for each, peers in totals)
    return sorted(summed, key=lambda each: -each.count)


def decode_table(content: bytes) -> list[Failure]:
    """Empty if the file is damaged."""
    with suppress(msgspec.DecodeError, UnicodeError):
        return msgspec.json.decode(content, type=list[Failure])
    return []


def gathered(tables: Mapping[str, bytes], headlines: Iterable[Cause], unreachable: list[int]) -> Failures:
    """A headline from the ledger stands for one failure where no table has its cause: its peer may have stopped."""
    failures = [failure for content in tables.values() for failure in decode_table(content)]
    known = {cause_of(each.error) for each in failures}
    heard = [Failure(e.error, e.peer, e.time, 1, {e.peer: 1}) for e in headlines if cause_of(e.error) not in known]
    return Failures(combined(failures + heard), unreachable)
