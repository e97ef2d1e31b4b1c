"""Failed evaluations, grouped by cause. Errors that differ only in their numbers, names or paths have one cause."""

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
_KIND = re.compile(r"[\w.]+(?:: |$)")
_VARYING = re.compile(
    r"""(?<!\w)b?(?:'[^']*(?:'|$)|"[^"]*(?:"|$)|`[^`]*`)"""  # quoted, perhaps cut short
    r"|\{.*(?:\}|$)|\[[^\]]*(?:\]+|$)"  # a printed dict or list
    r"|[^\s(),]*(?:[\d/\\_@=]|\w\.\w)[^\s(),]*"  # a word that holds a number, a path or a name from code
)
_SEVERAL = re.compile(r"#(?:[\s,]*#)+")
_FRAME = re.compile(r'File "(?:[^"]*/)?([^"/]*)", line (\d+)')


def cause_of(error: str) -> str:
    kind = _kind(error)
    return kind + _SEVERAL.sub("#", _VARYING.sub("#", error[len(kind) : HEADLINE_CHARACTERS]))


def _kind(error: str) -> str:
    """The exception's class, if the error begins with one."""
    return found[0] if (found := _KIND.match(error)) else ""


def _key(cause: Cause) -> str:
    """A name may be a plain word. So where a traceback is known, one line that raises as many words is one cause."""
    frames = _FRAME.findall(cause.traceback) if isinstance(cause, Failure) else []
    masked = cause_of(cause.error)
    return f"{_kind(cause.error)} {frames[-1]} {len(masked.split())}" if frames else masked


def latest(causes: Iterable[C]) -> list[C]:
    """The last of each cause, newest first."""
    by_cause = {_key(each): each for each in sorted(causes, key=lambda each: each.time)}
    return sorted(by_cause.values(), key=lambda each: -each.time)


def combined(failures: list[Failure]) -> list[Failure]:
    """Each cause with its latest example and the sum of its counts, the most frequent first."""
    groups: dict[str, list[Failure]] = {}
    for each in sorted(failures, key=lambda each: each.time):
        groups.setdefault(_key(each), []).append(each)
    return sorted(map(_summed, groups.values()), key=lambda each: (-each.count, -each.time))


def _summed(group: list[Failure]) -> Failure:
    last, peers = group[-1], Counter[int]()
    for each in group:
        peers.update(each.peers)
    return replace(
        last,
        count=peers.total(),
        peers=dict(sorted(peers.items())),
        vain_tries=sum(each.vain_tries for each in group),
        varied=any(each.varied or each.error != last.error for each in group),
    )


def decode_table(content: bytes) -> list[Failure]:
    """Empty if the file is damaged."""
    with suppress(msgspec.DecodeError, UnicodeError):
        return msgspec.json.decode(content, type=list[Failure])
    return []


def gathered(
    tables: Mapping[str, bytes], headlines: Iterable[Cause], unreachable: list[int], total: int = 0
) -> Failures:
    """A headline from the ledger stands for one failure where no table has its cause: its peer may have stopped.

    `total` is the ledger's count, from before the tables were read.
    """
    failures = [failure for content in tables.values() for failure in decode_table(content)]
    known = {cause_of(each.error) for each in failures}
    covered = {(_kind(each.error), peer) for each in failures for peer in each.peers if _kind(each.error)}
    unknown = (e for e in headlines if cause_of(e.error) not in known and (_kind(e.error), e.peer) not in covered)
    heard = [Failure(e.error, e.peer, e.time, 1, {e.peer: 1}) for e in unknown]
    found = combined(failures + heard)
    return Failures(found, unreachable, max(0, total - sum(each.count for each in found)))


def almost_all_failed(evaluations: int, failures: int) -> str | None:
    """Why a finished search is no success, if over nine in ten of its evaluations failed and under 100 did not."""
    if evaluations - failures < min(evaluations / 10, 100):
        return f"{failures:,} of the {evaluations:,} evaluations failed, so the search has found next to nothing"
    return None
