"""The EventLog port over a file of JSON lines."""

import contextlib
import os
import stat
import time
from collections import deque
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

ROTATE_BYTES = 16 * 1024 * 1024
OLD_FILES = 3
BACKLOG_LINES = 1000

Witness = Callable[[str, Mapping[str, object]], None]

_encode = msgspec.json.Encoder(enc_hook=str).encode


class EventFile:
    """Each event is one write, so a killed process tears no line; a power cut or a full disk may.

    A torn line is ended before the next is begun. Events that cannot be written wait for the next attempt.
    `events.jsonl` becomes `events.jsonl.1`, and so on: the higher the number, the older.
    """

    def __init__(self, path: Path, wall_clock: Callable[[], float] = time.time, witness: Witness | None = None) -> None:
        self._witness = witness  # hears of each event, even while the file cannot be written
        self._path = path
        self._wall_clock = wall_clock
        self._descriptor: int | None = None
        self._size_bytes = 0
        self._rotates = False
        self._backlog: deque[bytes] = deque(maxlen=BACKLOG_LINES)

    def __call__(self, event: str, /, **fields: object) -> None:
        head = {"time": self._wall_clock(), "event": event}
        try:
            line = _encode({**head, **fields})
        except (TypeError, ValueError, OverflowError, RecursionError):  # such as a lone surrogate in a message
            line = _encode({**head, **{name: ascii(value) for name, value in fields.items()}})
        self._backlog.append(line + b"\n")
        try:
            self._write_backlog()
        except OSError:
            self.close()
        if self._witness:
            self._witness(event, fields)

    def open(self) -> int:
        """Raises OSError. Logging opens the file by itself; this is for finding a wrong path early."""
        if self._descriptor is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_NONBLOCK, 0o644)
            self._size_bytes = os.fstat(self._descriptor).st_size
            self._rotates = stat.S_ISREG(self._path.lstat().st_mode)  # never rename /dev/stdout
            if self._size_bytes and os.pread(self._descriptor, 1, self._size_bytes - 1) != b"\n":
                self._size_bytes += os.write(self._descriptor, b"\n")
        return self._descriptor

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            with contextlib.suppress(OSError):
                os.close(descriptor)

    def _write_backlog(self) -> None:
        while self._backlog:
            line = self._backlog[0]
            written = os.write(self.open(), line)
            if written >= len(line) - 1:  # all but the newline is a whole event, which must not be repeated
                self._backlog.popleft()
            if written < len(line):
                raise OSError("short write")
            self._size_bytes += written
            if self._rotates and self._size_bytes >= ROTATE_BYTES:
                self._rotate()

    def _rotate(self) -> None:
        self.close()
        names = [str(self._path), *(f"{self._path}.{age}" for age in range(1, OLD_FILES + 1))]
        for age in reversed(range(OLD_FILES)):
            with contextlib.suppress(FileNotFoundError):
                os.replace(names[age], names[age + 1])
        self.open()
