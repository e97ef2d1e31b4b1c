"""Removes the `tempfile.TemporaryDirectory`s that a worker leaves when it is killed, as at a timeout, or has to leave.

A worker lists them in memory that it shares with its server, which outlives both the worker and the peer.
"""

import functools
import marshal
import mmap
import os
import tempfile
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

from evoring.evaluate.trials.checkpoints import remove_tree

LIST_BYTES = 65_536

Folders = list[tuple[str, int]]  # with their inodes, so that a list which a kill has torn names nothing


class TemporaryFolders:
    def __init__(self) -> None:
        """In a server, before it forks a worker."""
        self._list = mmap.mmap(-1, LIST_BYTES)
        self._lock = threading.Lock()

    def keep_track(self) -> None:
        """In that worker. Its own forks do not."""
        make, pid = tempfile.TemporaryDirectory.__init__, os.getpid()

        @functools.wraps(make)
        def make_and_note(folder: Any, *arguments: Any, **options: Any) -> None:
            make(folder, *arguments, **options)
            if os.getpid() == pid and options.get("delete", True):
                self._add(os.fsdecode(os.path.abspath(folder.name)))

        tempfile.TemporaryDirectory.__init__ = make_and_note  # type: ignore[assignment]

    def remove(self) -> None:
        """In the server, once the worker's processes have ended."""
        for path, _ in self._left():
            remove_tree(Path(path))

    def _add(self, path: str) -> None:
        with self._lock, suppress(OSError, IndexError):
            content = marshal.dumps([*self._left(), (path, os.lstat(path).st_ino)])
            self._list[: len(content)] = content

    def _left(self) -> Folders:
        left: Folders = []
        with suppress(ValueError, EOFError, TypeError):
            for path, inode in marshal.loads(self._list):
                with suppress(OSError):
                    left += [(path, inode)] * (os.lstat(path).st_ino == inode)
        return left
