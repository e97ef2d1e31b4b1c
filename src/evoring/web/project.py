"""Serves the stored copies of the run's snapshots to a machine that joins, which checks all that it gets.

A project may hold private data, so the clients' token is not enough: a request must prove the peers' secret.
"""

import hmac
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import msgspec

from evoring.model.errors import InvalidInput, NotFound
from evoring.model.files import STORE
from evoring.model.search import Run, stays_inside
from evoring.web.access import proof

PART_BYTES = 1024 * 1024  # a shorter part is a file's last


class Wanted(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    key: str
    snapshot: Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{16})?\Z")] = ""  # empty: the latest signed update
    name: str = ""  # without a snapshot: the id of a run, for the word that names its successor
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**53)] = 0


class Ban(msgspec.Struct, frozen=True, order=True):
    """The last word on whether a file may be sent: evaluate/project/bans.py."""

    serial: Annotated[int, msgspec.Meta(ge=0, le=2**53)]
    reason: str  # empty: it is lifted
    by: str  # a machine, and the project's folder there


Bans = dict[str, Ban]


class Sender:
    """What a peer asks of its machine before it sends a file. Both may wait for the disk and for other peers."""

    def require_sendable(self, names: list[str]) -> None:
        """Raises InvalidInput if one of these files must stay here."""

    def trade(self, offered: Bans) -> Bans:
        return {}


class InUse(msgspec.Struct):
    """The snapshot with which a peer begins its evaluations now."""

    snapshot: str = ""
    folders: tuple[str, ...] = ()  # where it looks for updates
    serial: int = 0  # of the last update that it has found
    takes_turns: bool = False  # its evaluations run one at a time


def word_name(run_id: str) -> str:
    return f"successor-{quote(run_id, safe='', errors='replace')}"


def key_of(run: Run) -> str:
    return proof(run.secret.encode(), "project")


def read_part(run: Run, wanted: Wanted, require_sendable: Callable[[list[str]], None] = lambda names: None) -> bytes:
    if not hmac.compare_digest(wanted.key.encode(), key_of(run).encode()):
        raise InvalidInput("only the holder of an invitation may fetch the project")
    if wanted.snapshot and stays_inside(wanted.name):
        require_sendable([wanted.name])
    signed = word_name(wanted.name) if wanted.name else f"update-{run.run_id}.json"
    name = f"{wanted.snapshot}/files/{wanted.name}" if wanted.snapshot else signed
    for folder in filter(None, (run.folder, *run.copied_from)) if stays_inside(name) else ():
        with suppress(OSError, UnicodeError), Path(folder, STORE, name).open("rb") as file:
            return os.pread(file.fileno(), PART_BYTES, wanted.offset)
    raise NotFound(f"this peer has no copy of {name[:200]!r}")
