"""One evaluator's output, as lines that have the time and the id of the evaluation that printed them.

Each evaluator prints into a pipe of its own. While it has printed nothing, it only keeps its evaluation's id in shared
memory, and the reader sleeps. From its first output on it leaves that id alone, and writes a mark into the pipe before
each evaluation. The reader sets a flag before it reads, so output is always either in the pipe or flagged, and the
evaluator never misses that it has printed. See journal/logs.md.
"""

import fcntl
import os
import re
import termios
import time
from contextlib import suppress

SHARED_BYTES = 24  # the state, and from byte 8 the id
UNTAPPED, SILENT, HAS_PRINTED = range(3)
NO_ID = bytes(16)
PIPE_BYTES = 64 * 1024  # one read takes all that a pipe holds, so it splits no mark
LINE_BYTES = 8 * 1024
TAIL_BYTES, LAST_OUTPUT = 2000, "Its last output:"
TIME_FORMAT = "%Y-%m-%d %H:%M:%S"

_MARK = b"\0evoring\0"
_MARKS = re.compile(re.escape(_MARK) + b"(.{16})", re.DOTALL)
_EMPTY = bytes(4)


class Marker:
    """The evaluator's side."""

    def __init__(self, shared: memoryview) -> None:
        self._shared, self._pipe = shared, os.dup(1)  # user code may redirect its output

    def begin(self, id: bytes = NO_ID) -> None:
        """All that is printed from now on is this evaluation's."""
        shared = self._shared
        try:
            if shared[0] == SILENT and fcntl.ioctl(self._pipe, termios.FIONREAD, _EMPTY) != _EMPTY:
                shared[0] = HAS_PRINTED
            if shared[0] == HAS_PRINTED:
                os.write(self._pipe, _MARK + id)
            elif shared[0]:
                shared[8:] = id
        except OSError:  # user code has closed it
            pass


class Tap:
    """The peer's side. One thread at a time may use it."""

    def __init__(self, shared: memoryview) -> None:
        self.outlet, self.inlet = os.pipe()
        os.set_blocking(self.outlet, False)
        self.has_ended = False
        self.id = b""
        self.tail = b""  # of that evaluation's output
        self._shared, self._unfinished = shared, b""
        shared[0] = SILENT

    def read(self) -> tuple[int, bytes]:
        """Gives how much was in the pipe, and the lines that are now whole."""
        self._shared[0] = HAS_PRINTED
        content = b""
        with suppress(BlockingIOError):
            self.has_ended = not (content := os.read(self.outlet, PIPE_BYTES))
        if content and not self.id:
            self.id = bytes(self._shared[8:])
        first, *rest = _MARKS.split(content)
        lines = [self._lines_of(first)]
        for id, text in zip(rest[::2], rest[1::2], strict=True):
            lines.append(self.finish_the_line())
            self.id, self.tail = id, b""
            lines.append(self._lines_of(text))
        return len(content), b"".join(lines) + (self.finish_the_line() if self.has_ended else b"")

    def finish_the_line(self) -> bytes:
        line, self._unfinished = self._unfinished, b""
        return self._labelled(line) if line else b""

    def _lines_of(self, text: bytes) -> bytes:
        if not text:
            return b""
        self.tail = (self.tail + text)[-TAIL_BYTES:]
        whole, newline, self._unfinished = (self._unfinished + text).rpartition(b"\n")
        lines = self._labelled(whole) if newline else b""
        return lines + self.finish_the_line() if len(self._unfinished) > LINE_BYTES else lines

    def _labelled(self, text: bytes) -> bytes:
        who = "evaluator" if self.id == NO_ID else f"evaluation {self.id.hex()}"
        label = f"{time.strftime(TIME_FORMAT)} {who}: ".encode()
        return label + text.replace(b"\n", b"\n" + label) + b"\n"
