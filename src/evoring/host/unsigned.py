"""Whether a database of format 1 or 2, which names no run, contradicts the event log beside it.

Each start of a peer is a session with a random number. The log has it, and a peer's state names the last sessions that
it descends from. A database that shares one with the log is of that run. One that shares none is another run's only if
the log goes back to the peer's first start in a ring that was started, and the state cannot have forgotten that start.
"""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec

from evoring.host.events import OLD_FILES
from evoring.host.folder import EVENTS, id_in
from evoring.peer.snapshots.manifest import Head, Stamp
from evoring.peer.storage import format1, meta


class _Event(msgspec.Struct):
    time: float
    event: str
    outcome: str = ""
    life: int | None = None
    lives: dict[int, int] = {}


def contradicts_its_log(connection: sqlite3.Connection, folder: Path) -> bool:
    """What cannot be read shows nothing."""
    try:
        stamps = [(int(key.split("/")[1]), head.stamp) for key, head in meta.items(connection, "head/", Head).items()]
        counts_losses = not format1.is_used_by(connection) and _has_always_been_format_2(connection)
        sessions = {each.session for _, stamp in stamps for each in (stamp.vector.current, *stamp.vector.earlier)}
        first_start = _first_start_unless_among(sessions, folder) if stamps else None
    except (sqlite3.Error, UnicodeDecodeError, msgspec.DecodeError, OSError):
        return False
    if first_start is None:
        return False
    if not (own := [stamp for peer, stamp in stamps if peer == id_in(folder)]):
        return all(stamp.time < first_start for _, stamp in stamps)
    if all(_began(stamp) < first_start for stamp in own):
        return True
    # Format 1 counts no losses. But all whose copies it holds would have had to lose their states too.
    says_losses = counts_losses or all(_began(stamp) > first_start + 1 for _, stamp in stamps)
    return says_losses and all(not stamp.vector.watermark.began and not stamp.losses.lost for stamp in own)


def _has_always_been_format_2(connection: sqlite3.Connection) -> bool:
    return all(column[4] is None for column in connection.execute("PRAGMA table_info(archive)"))


def _began(stamp: Stamp) -> int:
    """No earlier than the first session of this state, whose time is kept in whole seconds."""
    vector = stamp.vector
    return 1 + (vector.watermark.began or min(each.began for each in (vector.current, *vector.earlier)))


def _first_start_unless_among(sessions: set[int], folder: Path) -> float | None:
    """When it began to work. A peer on a wiped disk calls itself new too, until a ring is started or found."""
    first_start, is_new = None, False
    for event in _events(folder):
        if not sessions.isdisjoint({event.life, *event.lives}):
            return None
        if event.event == "restart" and first_start is None and not (is_new := event.outcome == "new"):
            return None
        if event.event == "started" and first_start is None and is_new:
            first_start = event.time
    return first_start


def _events(folder: Path) -> Iterator[_Event]:
    """Those of starts, oldest first."""
    for name in (*(f"{EVENTS}.{age}" for age in range(OLD_FILES, 0, -1)), EVENTS):
        if (folder / name).is_file():
            with (folder / name).open("rb") as file:
                for line in file:
                    if b'"life"' in line or b'"started"' in line:
                        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):  # a torn line
                            yield msgspec.json.decode(line, type=_Event)
