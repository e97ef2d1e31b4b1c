"""The EventLog port over a file of JSON lines, written on a thread so that a slow disk cannot stop the heartbeats."""

import contextlib
import os
import queue
import stat
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from evoring.model.syncing import sync

ROTATE_BYTES = 16 * 1024 * 1024
OLD_FILES = 3
BACKLOG_LINES = 10_000
SYNC_EVERY_S = 5.0
RETRY_S = 1.0
MILESTONE_WAIT_S = 0.5
HUNG_S = 3.0
MILESTONES = frozenset({"boot", "restart", "done", "finished", "retired", "joined", "left", "disk_rebuilt", "unsaved"})

Listener = Callable[[str, Mapping[str, object]], None]

_encode = msgspec.json.Encoder(enc_hook=str).encode


class EventFile:
    """Each event is one write, so a killed process tears no line; a power cut or a full disk may.

    A torn line is ended before the next is begun. Events that cannot be written wait for the next attempt, and if too
    many do, further routine ones are counted and dropped. The file is synced every few seconds, and at once for a
    milestone. `events.jsonl` becomes `events.jsonl.1`, and so on: the higher the number, the older.
    The caller never waits, for the file or for the listener, which may write to a disk too.
    """

    def __init__(
        self,
        path: Path,
        wall_clock: Callable[[], float] = time.time,
        listener: Listener | None = None,
        mode: int = 0o600,
    ) -> None:
        self._listener = listener  # hears of each event, even while the file cannot be written
        self._path = path
        self._mode = mode
        self._wall_clock = wall_clock
        self._descriptor: int | None = None
        self._size_bytes = 0
        self._rotates = False
        self._is_new = True  # its name may not be synced yet
        self._backlog: deque[bytes] = deque()
        self._dropped = 0
        self._is_closing = False
        self._wake = threading.Event()
        self._milestones = self._synced_milestones = 0
        self._synced = threading.Condition()
        self._untold: queue.SimpleQueue[tuple[str, Mapping[str, object]] | None] = queue.SimpleQueue()
        self._teller = threading.Thread(target=self._tell_the_listener, name="listener", daemon=True)
        self._thread = threading.Thread(target=self._serve, name="events", daemon=True)

    def __call__(self, event: str, /, **fields: object) -> None:
        is_milestone = event in MILESTONES
        if len(self._backlog) >= BACKLOG_LINES * (1 + is_milestone):
            self._dropped += 1
        else:
            if self._dropped:
                self._backlog.append(self._line("events_dropped", {"count": self._dropped}))
                self._dropped = 0
            self._backlog.append(self._line(event, fields))
            self._milestones += is_milestone
            if self._thread.ident is None:
                self._thread.start()
                self._teller.start()
            self._wake.set()
        if self._listener and self._untold.qsize() < BACKLOG_LINES:
            self._untold.put((event, fields))

    def wait_for_milestones(self) -> None:
        """For the database's thread, so that no crash keeps what followed a milestone and loses the milestone.

        A log that hangs is waited for only briefly, and only once for each milestone.
        """
        logged = self._milestones
        with self._synced:
            self._synced.wait_for(lambda: self._synced_milestones >= logged, MILESTONE_WAIT_S)
            self._synced_milestones = max(self._synced_milestones, logged)

    def open(self) -> int:
        """Raises OSError. Logging opens the file by itself; call this only before, to find a wrong path early."""
        if self._descriptor is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_NONBLOCK, self._mode)
            self._size_bytes = os.fstat(self._descriptor).st_size
            self._rotates = stat.S_ISREG(self._path.lstat().st_mode)  # never rename /dev/stdout
            if self._size_bytes and os.pread(self._descriptor, 1, self._size_bytes - 1) != b"\n":
                self._size_bytes += os.write(self._descriptor, b"\n")
        return self._descriptor

    def close(self) -> None:
        """Writes and syncs what is waiting, unless the disk hangs."""
        self._is_closing = True
        self._wake.set()
        self._untold.put(None)
        if self._thread.ident is None:
            self._close_file()
        else:
            self._teller.join(HUNG_S)
        waiting = None
        while self._thread.is_alive() and waiting != len(self._backlog):
            waiting = len(self._backlog)
            self._thread.join(HUNG_S)

    def _line(self, event: str, fields: Mapping[str, object]) -> bytes:
        head = {"time": self._wall_clock(), "event": event}
        try:
            return _encode({**head, **fields}) + b"\n"
        except (TypeError, ValueError, OverflowError, RecursionError):  # such as a lone surrogate in a message
            return _encode({**head, **{name: ascii(value) for name, value in fields.items()}}) + b"\n"

    def _tell_the_listener(self) -> None:
        while self._listener and (event := self._untold.get()):
            self._listener(*event)

    def _serve(self) -> None:
        wait_s: float | None = None
        sync_at, handled, is_last = 0.0, 0, False
        while not is_last:
            self._wake.wait(wait_s)
            self._wake.clear()
            is_last, logged = self._is_closing, self._milestones
            try:
                self._write_backlog()
                wait_s = sync_at - time.monotonic()
                if is_last or wait_s <= 0 or logged > handled:
                    self._sync()
                    sync_at, handled, wait_s = time.monotonic() + SYNC_EVERY_S, logged, None
            except OSError:
                self._close_file()
                wait_s = RETRY_S
            with self._synced:
                self._synced_milestones = max(self._synced_milestones, logged)
                self._synced.notify_all()
        self._close_file()

    def _sync(self) -> None:
        if self._descriptor is not None and self._rotates:
            os.fsync(self._descriptor)
            if not os.fstat(self._descriptor).st_nlink and self._path.parent.exists():  # it has been deleted
                self._close_file()
                self._is_new = True
                return
            if self._is_new:
                self._is_new = False
                sync(self._path.parent)

    def _close_file(self) -> None:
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
        self._sync()
        self._close_file()
        names = [str(self._path), *(f"{self._path}.{age}" for age in range(1, OLD_FILES + 1))]
        for age in reversed(range(OLD_FILES)):
            with contextlib.suppress(FileNotFoundError):
                os.replace(names[age], names[age + 1])
        self._is_new = True
        self.open()
