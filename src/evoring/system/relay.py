"""Passes what evaluators and libraries print on to standard error, so that none waits for a disk or fails on it."""

import contextlib
import logging
import os
import queue
import select
import threading
from collections.abc import Iterator

from evoring.system.taps import PIPE_BYTES, Tap

BACKLOG_BYTES = 8 * 1024 * 1024
GATHER_S = 0.02  # so that a problem which prints much does not wake the peer for each word
QUIET_S = 0.2  # likewise, while there are only marks
CLOSE_S = 2.0
STANDARD_ERROR = 2


class Relay:
    """What the log cannot take is left out, and counted in the next line that it does take."""

    def __init__(self, log: int = STANDARD_ERROR) -> None:
        self._log = log
        self._taps: dict[int, Tap] = {}  # by outlet
        self._ready, self._reading = select.epoll(), threading.Lock()
        self._closed, self._closing = os.pipe()
        self._ready.register(self._closed, select.EPOLLIN)
        self._backlog: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._backlog_bytes = self._dropped_bytes = 0
        self._reader = threading.Thread(target=self._read, name="output", daemon=True)
        self._writer = threading.Thread(target=self._write, name="log", daemon=True)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Starts relaying; until now the pipes have held what was printed.

        During the block, the output of `logging` is relayed too.
        """
        self._start()
        logging.root.addHandler(handler := logging.StreamHandler(self))
        try:
            yield
        finally:
            logging.root.removeHandler(handler)

    def _start(self) -> None:
        if self._reader.ident is None:
            self._reader.start()
            self._writer.start()

    def tap(self, shared: memoryview) -> Tap:
        """The caller closes its inlet, once an evaluator has that."""
        tap = Tap(shared)
        with self._reading:
            self._taps[tap.outlet] = tap
            self._ready.register(tap.outlet, select.EPOLLIN)
        return tap

    def last_output(self, tap: Tap, id: bytes | None) -> str:
        """Of that evaluation if it is the tap's latest, or else of whichever is."""
        with self._reading:
            self._take_from(tap)
            self._put(tap.finish_the_line())
            return tap.tail.decode(errors="replace") if id in (None, tap.id) else ""

    def write(self, text: str) -> None:
        self._put(text.encode(errors="backslashreplace"))

    def close(self) -> None:
        """Passes on what is left, once the evaluators have ended. A program that they started may still print."""
        self._start()
        os.close(self._closing)
        self._reader.join(CLOSE_S / 4)
        self.drain()

    def drain(self) -> None:
        """Writes what is waiting, unless the disk hangs, and nothing after that."""
        self._backlog.put(b"")
        self._writer.join(CLOSE_S)

    def _put(self, content: bytes) -> None:
        with self._lock:
            if self._backlog_bytes >= BACKLOG_BYTES:
                self._dropped_bytes += len(content)
            elif content:
                self._backlog_bytes += len(content)
                self._backlog.put(content)

    def _read(self) -> None:
        with self._ready, open(self._closed, "rb") as closed:
            while self._closed not in (ready := dict(self._ready.poll())):
                with self._reading:
                    taken = [self._take_from(self._taps[each]) for each in ready if each in self._taps]
                size, has_lines = max((each[0] for each in taken), default=0), any(each[1] for each in taken)
                if size < PIPE_BYTES / 4:
                    poll = select.poll()
                    poll.register(closed)
                    poll.poll(1000 * (GATHER_S if has_lines or size > PIPE_BYTES / 64 else QUIET_S))
            with self._reading:
                for tap in list(self._taps.values()):
                    self._take_from(tap, is_last=True)

    def _take_from(self, tap: Tap, is_last: bool = False) -> tuple[int, bool]:
        if self._taps.get(tap.outlet) is not tap:
            return 0, False
        size, lines = tap.read()
        self._put(lines + tap.finish_the_line() if is_last else lines)
        if tap.has_ended or is_last:
            self._ready.unregister(tap.outlet)
            os.close(self._taps.pop(tap.outlet).outlet)
        return size, bool(lines)

    def _write(self) -> None:
        while content := self._backlog.get():
            told = self._dropped_bytes
            if told and self._unwritten(b"\n[%d bytes of output were left out]\n" % told):
                told = 0
            unwritten = self._unwritten(content)
            with self._lock:
                self._backlog_bytes -= len(content)
                self._dropped_bytes += unwritten - told

    def _unwritten(self, content: bytes) -> int:
        with contextlib.suppress(OSError):
            while content:
                content = content[os.write(self._log, content) :]
        return len(content)
