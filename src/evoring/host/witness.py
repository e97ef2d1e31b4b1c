"""A short note beside the database, of how much work the peer has done and whether any disk has saved it.

The database cannot show what it lacks: a full disk takes no commit, and SQLite drops a damaged log without a word. The
note is overwritten in place, which needs no room. If even that fails it is left empty, which vouches for nothing.

Behind the note stands the number of the database's last commit.
"""

import contextlib
import math
import os
import struct
import time
import zlib
from pathlib import Path
from typing import NamedTuple

from evoring.model.syncing import sync

WITNESS = "witness"
SYNC_EVERY_S = 5.0
SYNC_SHARE = 0.05  # of a slow disk's time, since commits wait meanwhile
_NOTE = struct.Struct(">?123p")  # then a CRC-32
_COMMITS_AT = _NOTE.size + 4


class Note(NamedTuple):
    is_saved: bool
    content: bytes


UNREADABLE = Note(False, b"")


class Witness:
    """Everything here blocks."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / WITNESS
        self._written: Note | None = None
        self._next_sync = -math.inf

    def write(self, note: Note) -> None:
        """A note of work that is not saved is synced at once, and others every few seconds."""
        packed = _NOTE.pack(*note)
        try:
            is_new = not self._path.exists()
            if is_new or note != self._written:
                with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
                    file.write(packed + zlib.crc32(packed).to_bytes(4))  # a part of it would fail the checksum
                if is_new or not note.is_saved or time.monotonic() > self._next_sync:
                    began = time.monotonic()
                    sync(self._path)
                    self._next_sync = began + max(SYNC_EVERY_S, (time.monotonic() - began) / SYNC_SHARE)
                if is_new:
                    sync(self._path.parent)
                self._written = note
        except OSError:
            self._written = None
            with contextlib.suppress(OSError):
                os.truncate(self._path, 0)
                sync(self._path)

    def write_commits(self, commits: int) -> None:
        """It is synced with the next note. If it is not written, the earlier number is still true."""
        packed = commits.to_bytes(8)
        with contextlib.suppress(OSError), self._path.open("r+b", buffering=0) as file:
            if file.seek(0, os.SEEK_END) >= _COMMITS_AT:
                os.pwrite(file.fileno(), packed + zlib.crc32(packed).to_bytes(4), _COMMITS_AT)

    def read_commits(self) -> int:
        """At least so many were made."""
        stored = b""
        with contextlib.suppress(OSError):
            stored = self._path.read_bytes()[_COMMITS_AT:]
        return int.from_bytes(stored[:8]) if stored[8:] == zlib.crc32(stored[:8]).to_bytes(4) else 0

    def read(self) -> Note | None:
        """None if nothing was ever noted."""
        try:
            stored = self._path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError:
            return UNREADABLE
        packed, checksum = stored[: _NOTE.size], stored[_NOTE.size : _NOTE.size + 4]
        return Note(*_NOTE.unpack(packed)) if checksum == zlib.crc32(packed).to_bytes(4) else UNREADABLE
