"""Learns from inotify what any process of this machine has changed in some folders. Asking takes under a microsecond.

The kernel limits watches, and drops events that nobody reads. So the answer may be that anything may have changed.
"""

import ctypes
import errno
import fcntl
import os
import select
import struct
import sys
import termios
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

MODIFIED = 0x2  # IN_MODIFY
READ = 0x1 | 0x10  # IN_ACCESS, and IN_CLOSE_NOWRITE for a file that is only mapped
OPENED, CLOSED_AFTER_WRITING, IS_A_FOLDER = 0x20, 0x8, 0x40000000
MOVED_AWAY, MOVED_HERE = 0x40, 0x80
CREATED, REMOVED = MOVED_HERE | 0x100, MOVED_AWAY | 0x200  # also by a rename
ITSELF = 0x400 | 0x800  # IN_DELETE_SELF and IN_MOVE_SELF
_CHANGES = MODIFIED | 0x4 | CLOSED_AFTER_WRITING | CREATED | REMOVED  # with those of attributes
_DONT_FOLLOW, _MASK_ADD, _IGNORED = 0x2000000, 0x20000000, 0x8000
_EVENT = struct.Struct("iIII")  # the watch, the kinds of change, a cookie, and the size of the name that follows
_READ_BYTES = 65_536
_libc = ctypes.CDLL(None, use_errno=True)


class Watch:
    def __init__(self) -> None:
        self.descriptor = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        self.is_blind = self.descriptor < 0
        self.cookie = 0  # of the last event. The two of a rename have the same
        self._paths: dict[int, str] = {}
        self._events = select.poll()
        if not self.is_blind:
            self._events.register(self.descriptor, select.POLLIN)

    def close(self) -> None:
        with suppress(OSError):
            os.close(self.descriptor)

    def add(self, path: str, kinds: int = _CHANGES | ITSELF) -> None:
        """A file, or a folder with the files directly in it."""
        if (number := _libc.inotify_add_watch(self.descriptor, os.fsencode(path), kinds | _MASK_ADD)) >= 0:
            self._paths[number] = path
        elif ctypes.get_errno() not in (errno.ENOENT, errno.ENOTDIR, errno.EACCES):
            self.is_blind = True

    def remove(self, top: str) -> list[str]:
        """A folder and those below it, which it gives. Events that wait already still come."""
        found = {number: path for number, path in self._paths.items() if f"{path}/".startswith(f"{top}/")}
        for number in found:
            _libc.inotify_rm_watch(self.descriptor, number)
        return list(found.values())

    def add_all(self, paths: Iterable[str]) -> None:
        """Files and folders, each folder before its contents. The links and folders on the way to them count too.

        Reading them counts as a kind of change.
        """
        folders: set[str] = set()
        above: set[Path] = set()
        for path in paths:
            if os.path.dirname(path) not in folders or os.path.islink(path):
                above.update(Path(path, "_").parents, Path(os.path.realpath(path)).parents)
                self.add(path, _CHANGES | ITSELF | READ)
            if os.path.isdir(path):
                folders.add(path)
                self.add(path, _CHANGES | ITSELF | READ)
        for each in above:
            self.add(str(each), ITSELF | _DONT_FOLLOW)

    def changes(self) -> dict[str, int] | None:
        """The kinds of change since the last call, by path. None: anything may have changed."""
        found: dict[str, int] = {}
        is_whole = not self.is_blind
        for path, kinds in self.events(was_news=lambda: False):
            if path is None:
                is_whole = False
            else:
                found[path] = found.get(path, 0) | kinds & ~IS_A_FOLDER
        return found if is_whole else None

    def events(self, was_news: Callable[[], bool] = lambda: True) -> Iterator[tuple[str | None, int]]:
        """Each path with its kind of change, in order. None stands for events that were lost.

        `was_news` is asked after each. If it was none, its waiting repeats are left out until another event is news.
        It gives only those that have come by now, since busy processes may add more than it can take.
        """
        left = waiting_bytes(self.descriptor) if self._events.poll(0) else 0
        while left > 0:
            try:
                events, place = os.read(self.descriptor, _READ_BYTES), 0
            except OSError:  # user code has closed every descriptor
                self.is_blind, self._events = True, select.poll()
                yield None, 0
                return
            left, known = left - (len(events) or left), set[bytes]()
            while place < len(events):
                number, kinds, self.cookie, size = _EVENT.unpack_from(events, place)
                event = events[place : (place := place + _EVENT.size + size)]
                if kinds & _IGNORED:
                    self._paths.pop(number, None)
                elif event not in known:
                    if (path := self._paths.get(number)) and size:
                        path = f"{path}/{os.fsdecode(event[-size:].rstrip(bytes(1)))}"
                    yield path, kinds
                    known.add(event)
                    if was_news():
                        known.clear()


def waiting_bytes(descriptor: int) -> int:
    """At least 1 if it is closed, so that a read shows that."""
    with suppress(OSError):
        return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)
    return 1
