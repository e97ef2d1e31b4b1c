"""Logs in a call's scratch folder, through which its forks tell each other and the caller about files."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from evoring.evaluate.watch.audit import Unwatched


def add(log: Path, entries: Iterable[bytes]) -> None:
    """A logout can remove the folder."""
    with suppress(FileExistsError):
        os.mkdir(Unwatched(log.parent), 0o700)
    with open(Unwatched(log), "ab", buffering=0) as file:
        file.write(b"".join(entries))


def add_texts(log: Path, texts: Iterable[str]) -> None:
    add(log, (os.fsencode(each) + b"\0" for each in texts))


def hold(log: Path, paths: Iterable[str]) -> NoReturn:
    """The caller ends the search when it finds them there."""
    add_texts(log, paths)
    while True:
        time.sleep(60)


def read(log: Path) -> bytes:
    with suppress(FileNotFoundError), open(Unwatched(log), "rb") as file:
        return file.read()
    return b""


def texts_in(log: Path) -> list[str]:
    return Tail(log).texts()


class Tail:
    def __init__(self, log: Path) -> None:
        self._log, self._inode, self._offset = log, 0, 0

    def texts(self) -> list[str]:
        """Those since the last call. A log that has been begun anew is read from its start."""
        with suppress(FileNotFoundError), open(Unwatched(self._log), "rb") as file:
            if self._inode != (inode := os.fstat(file.fileno()).st_ino):  # /dev/shm gives none out twice
                self._inode, self._offset = inode, 0
            file.seek(self._offset)
            *texts, _ = file.read().split(b"\0")
            self._offset += sum(map(len, texts)) + len(texts)
            return list(map(os.fsdecode, texts))
        return []
