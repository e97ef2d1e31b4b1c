"""Passes what evaluators and libraries print on to standard error, so that none waits for a disk or fails on it."""

import contextlib
import logging
import os
import queue
import threading
import time
from collections.abc import Iterator

BACKLOG_BYTES = 8 * 1024 * 1024
READ_BYTES = 64 * 1024
GATHER_S = 0.02  # so that a problem which prints much does not wake the peer for each word
CLOSE_S = 2.0
STANDARD_ERROR = 2


class Relay:
    """What the log cannot take is left out, and counted in the next line that it does take."""

    def __init__(self, log: int = STANDARD_ERROR) -> None:
        self._log = log
        self._outlet, self.inlet = os.pipe()
        self._backlog: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._backlog_bytes = self._dropped_bytes = 0
        self._reader = threading.Thread(target=self._read, name="output", daemon=True)
        self._writer = threading.Thread(target=self._write, name="log", daemon=True)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Starts relaying; until now the pipe has held what was printed.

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

    def write(self, text: str) -> None:
        self._put(text.encode(errors="backslashreplace"))

    def close(self) -> None:
        """Passes on what is left, once the evaluators have ended.

        The wait is bounded, since a program that they started may still have the pipe open.
        """
        self._start()
        os.close(self.inlet)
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
        while content := os.read(self._outlet, READ_BYTES):
            self._put(content)
            if len(content) < READ_BYTES / 4:
                time.sleep(GATHER_S)
        os.close(self._outlet)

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
