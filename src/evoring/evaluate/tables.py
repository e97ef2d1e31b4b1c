"""Makes loads append to logs and tables. A plain program loads once, so its "w" is not meant to wipe a search's rows.

A *table* is a file that a load has begun, and that a later call has extended and not used in any other way. The user's
cache remembers it together with the code that began it, so an edit of that code begins it anew.
"""

import builtins
import fcntl
import io
import logging
import os
import sys
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from types import FrameType
from typing import Any

from evoring.evaluate import audit
from evoring.evaluate.audit import Use
from evoring.evaluate.contents import digest, own_cache
from evoring.evaluate.ledger import Ledger

logs: set[str] = set()  # the paths of the logs and tables to which the load has appended


class Tables:
    def __init__(self) -> None:
        self._ledger, self._mark = Ledger(os.path.join(own_cache(), "tables")), digest(os.getcwd(), 8).hex()
        self._known = self._ledger.names(self._mark)
        self._begun: dict[str, str] = {}  # the keys of the files that may be tables, by path
        self._held: dict[str, tuple[int, int]] = {}  # the descriptors of those that stay open, and their offsets
        self._extended: set[str] = set()
        self._is_loading = False
        audit.listen(self._note)

    @contextmanager
    def loading(self) -> Iterator[None]:
        def open_log(handler: logging.FileHandler) -> Any:
            handler.mode = handler.mode.replace("w", "a")
            logs.add(handler.baseFilename)
            return plain_log(handler)

        def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
            may_wipe = self._is_loading and mode in ("w", "wt") and not isinstance(file, int)
            if may_wipe and (key := _key_of(path := os.path.abspath(os.fsdecode(file)))) in self._known:
                logs.add(path)
                self._begun[path], mode = key, "a"
            return plain(file, mode, *arguments, **options)

        plain, plain_log, self._is_loading = builtins.open, logging.FileHandler._open, True
        logging.FileHandler._open = open_log  # type: ignore[method-assign,assignment]
        if self._known:
            builtins.open = io.open = open_file
        try:
            yield
        finally:
            logging.FileHandler._open, self._is_loading = plain_log, False  # type: ignore[method-assign]
            if builtins.open is open_file:
                builtins.open = io.open = plain

    def after_a_call(self, files: Iterable[Any]) -> None:
        """`files` are open for writing, and flushed."""
        for file in files if self._begun else ():
            with suppress(OSError, ValueError, TypeError):  # it is closed, or has no path
                if type(file) is io.TextIOWrapper and not file.readable():
                    self._follow(os.path.abspath(file.name), file)
        if self._extended and (
            new := {self._begun[each] for each in self._extended & self._begun.keys()} - self._known
        ):
            self._known |= new
            self._ledger.add_names(self._mark, new)

    def _follow(self, path: str, file: io.TextIOWrapper) -> None:
        if path in self._begun and path not in self._extended:
            place = file.fileno(), os.lseek(file.fileno(), 0, os.SEEK_CUR)
            if path not in self._held:
                self._append_until_it_seeks(path, weakref.proxy(file))
            if self._held.setdefault(path, place) != place:
                self._extended.add(path)

    def _append_until_it_seeks(self, path: str, file: Any) -> None:
        """Or evaluators that have loaded side by side would write over each other's rows."""

        def seek(*arguments: int) -> Any:
            del file.seek
            file.flush()
            fcntl.fcntl(file, fcntl.F_SETFL, flags & ~os.O_APPEND)
            self._give_up(path)
            return file.seek(*arguments)

        fcntl.fcntl(file, fcntl.F_SETFL, (flags := fcntl.fcntl(file, fcntl.F_GETFL)) | os.O_APPEND)
        file.seek = seek

    def _note(self, use: Use, path: str) -> None:
        if self._is_loading and use is Use.WRITE:
            self._begun[path] = _key_of(path)
        elif use is not Use.APPEND:
            self._give_up(path)
        elif path in self._begun and not self._is_loading:
            self._extended.add(path)

    def _give_up(self, path: str) -> None:
        if (key := self._begun.pop(path, "")) in self._known:
            self._known.remove(key)
            self._ledger.write(self._mark, "\0".join(self._ledger.names(self._mark) - {key}))


def _key_of(path: str) -> str:
    """Stands for the file, and for the user's function that is opening it."""
    frame: FrameType | None = sys._getframe()
    while frame and audit.is_installed(frame.f_code.co_filename):
        frame = frame.f_back
    return digest((path, frame and (frame.f_code.co_code, frame.f_code.co_names)), 8).hex()
