"""Flushes the files that the problem keeps open for writing, since a worker is killed when it is no longer needed."""

import io
import logging
import stat
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.workers.inheritance import descriptors, instances, written_descriptor

logs: set[str] = set()  # the paths that handlers of `logging` have opened during the load


@contextmanager
def appending_to_logs() -> Iterator[None]:
    """For a load. A plain program has one, so its `filemode="w"` is not meant to wipe the lines of the same search."""

    def appending(handler: logging.FileHandler) -> Any:
        handler.mode = handler.mode.replace("w", "a")
        logs.add(handler.baseFilename)
        return plain(handler)

    plain = logging.FileHandler._open
    logging.FileHandler._open = appending  # type: ignore[method-assign,assignment]
    try:
        yield
    finally:
        logging.FileHandler._open = plain  # type: ignore[method-assign]


class Writers:
    """Make it before the problem is loaded, and call `flush` before `gc.freeze`, which hides objects."""

    def __init__(self) -> None:
        self._files: list[weakref.ref[Any]] = []
        self._open: set[tuple[int, int]] = set()  # descriptors with their inodes
        self._has_opened_any = False
        audit.listen(self._note)

    def flush(self) -> None:
        """After each call of the problem."""
        if self._has_opened_any:
            self._has_opened_any = False
            self._find()
        for reference in self._files:
            with suppress(Exception):  # it is closed or gone, or its class is the user's
                reference().flush()  # type: ignore[union-attr]

    def _note(self, use: Use, _path: str) -> None:
        self._has_opened_any |= use in (Use.WRITE, Use.APPEND, Use.UPDATE)

    def _find(self) -> None:
        """The search through all objects is made only if a file has stayed open."""
        before = self._open
        self._open = {(number, each.st_ino) for number, each in descriptors().items() if stat.S_ISREG(each.st_mode)}
        known = [reference() for reference in self._files]
        if self._open - before or not all(map(written_descriptor, known)):
            files = {id(each): each for each in (*known, *instances(io.IOBase)) if (written_descriptor(each) or 0) > 2}
            buffered = (each for each in files.values() if type(each) is not io.FileIO)
            ordered = sorted(buffered, key=lambda each: not isinstance(each, io.TextIOBase))
            self._files = list(map(weakref.ref, ordered))
