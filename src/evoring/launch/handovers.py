"""Carries what stopped peers hand to their successors (host/handover.py) to the next launcher, and never on a disk."""

import functools
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.host.folder import EVENTS
from evoring.launch.folder import PeerName

VARIABLE = "EVORING_HANDOVERS"  # JSON: a token for each peer's name


def watching(data: Path) -> Callable[[], str]:
    """Call it while the folder's process lives. Once that has ended, the result gives its token, if it left one."""
    start = (data / EVENTS).stat().st_size if (data / EVENTS).exists() else 0

    def token() -> str:
        with suppress(OSError, msgspec.DecodeError), (data / EVENTS).open("rb") as events:
            events.seek(start)
            last = msgspec.json.decode(events.read().rstrip().rpartition(b"\n")[2], type=dict[str, object])
            return str(last.get("token", "")) if last.get("event") == "handover" else ""
        return ""

    return token


def options_for(peer: PeerName) -> tuple[str, ...]:
    """Only the peer's first process gets any, and no evaluator sees the variable."""
    return ("--handover", token) if (token := _tokens().pop(str(peer), "")) else ()


@functools.cache
def _tokens() -> dict[str, str]:
    return msgspec.json.decode(os.environ.pop(VARIABLE, "{}"), type=dict[str, str])
