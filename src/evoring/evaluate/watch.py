"""Learns from inotify what any process of this machine has changed in some folders. Asking takes under a microsecond.

The kernel limits watches, and drops events that nobody reads. So the answer may be that anything may have changed.
"""

import ctypes
import errno
import os
import select
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

MODIFIED = 0x2  # IN_MODIFY
READ = 0x1 | 0x20  # IN_ACCESS and IN_OPEN, which the kernel reports even for a file on NFS
READ = 0x1 | 0x10  # IN_ACCESS, and IN_CLOSE_NOWRITE for a file that is only mapped
_ITSELF = 0x400 | 0x800  # IN_DELETE_SELF and IN_MOVE_SELF
_CHANGES = MODIFIED | 0x4 | 0x8 | 0x40 | 0x80 | 0x100 | 0x200  # attributes, closing, renames, creation and removal
_DONT_FOLLOW, _MASK_ADD, _IGNORED, _IS_A_FOLDER = 0x2000000, 0x20000000, 0x8000, 0x40000000
_EVENT = struct.Struct("iIII")  # the watch, the kinds of change, a cookie, and the size of the name that follows
_libc = ctypes.CDLL(None, use_errno=True)


class Watch:
    def __init__(self) -> None:
        self._descriptor = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        self._is_blind = self._descriptor < 0
        self._paths: dict[int, str] = {}
        self._events = select.poll()
        if not self._is_blind:
            self._events.register(self._descriptor, select.POLLIN)

    def close(self) -> None:
        with suppress(OSError):
            os.close(self._descriptor)

    def add(self, path: str, kinds: int = _CHANGES | _ITSELF) -> None:
        """A file, or a folder with the files directly in it."""
        if (number := _libc.inotify_add_watch(self._descriptor, os.fsencode(path), kinds | _MASK_ADD)) >= 0:
            self._paths[number] = path
        elif ctypes.get_errno() not in (errno.ENOENT, errno.ENOTDIR, errno.EACCES):
            self._is_blind = True

    def add_all(self, paths: Iterable[str]) -> None:
        """Files and folders, each folder before its contents. The links and folders on the way to them count too.

        Reading them counts as a kind of change.
        """
        folders: set[str] = set()
        above: set[Path] = set()
        for path in paths:
            if os.path.dirname(path) not in folders or os.path.islink(path):
                above.update(Path(path, "_").parents, Path(os.path.realpath(path)).parents)
                self.add(path, _CHANGES | _ITSELF | READ)
            if os.path.isdir(path):
                folders.add(path)
                self.add(path, _CHANGES | _ITSELF | READ)
        for each in above:
            self.add(str(each), _ITSELF | _DONT_FOLLOW)

    def changes(self) -> dict[str, int] | None:
        """The kinds of change since the last call, by path. None: anything may have changed."""
        found: dict[str, int] = {}
        is_whole = not self._is_blind
        while self._events.poll(0):
            try:
                events, place = os.read(self._descriptor, 65536), 0
            except OSError:  # user code has closed every descriptor
                self._is_blind, self._events = True, select.poll()
                return None
            while place < len(events):
                number, kinds, _, size = _EVENT.unpack_from(events, place)
                place += _EVENT.size + size
                if (path := self._paths.pop(number, None) if kinds & _IGNORED else self._paths.get(number)) is None:
                    is_whole &= bool(kinds & _IGNORED)  # the queue has overflowed, or another process added the watch
                elif not kinds & _IGNORED:
                    kinds &= ~_IS_A_FOLDER
                    path = f"{path}/{os.fsdecode(events[place - size : place].rstrip(bytes(1)))}" if size else path
                    found[path] = found.get(path, 0) | kinds
        return found if is_whole else None
