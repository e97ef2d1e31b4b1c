"""Learns from fanotify which files this very process has read or made in some folders, by native code as well.

An unprivileged listener is told its own process id, and no other. That takes Linux 5.13, and some containers and file
systems refuse it. The answer is then that it may have used any file, if it has loaded native code.
"""

import ctypes
import errno
import os
import select
import struct
from collections.abc import Iterator, KeysView
from contextlib import contextmanager

from evoring.evaluate.watch import audit
from evoring.evaluate.watch.inotify import CREATED, IS_A_FOLDER, READ, waiting_bytes

_INIT = 0x1 | 0x2 | 0xC00  # FAN_CLOEXEC, FAN_NONBLOCK and FAN_REPORT_DFID_NAME
_ADD, _REMOVE, _DONT_FOLLOW, _FROM_HERE = 0x1, 0x2, 0x4, -100
_ON_CHILDREN, _LOST = 0x8000000, 0x4000  # the other kinds have inotify's numbers
_KINDS = READ | CREATED | IS_A_FOLDER | _ON_CHILDREN
_EVENT = struct.Struct("I4xQ4xi12xI4x")  # its size, its kinds, the process, and the size of the handle before the name
_COUNTED_BYTES = 24  # of each event that waits. Later kernels count its name too
_HANDLE_AT = 28  # with the id of its file system
_libc = ctypes.CDLL(None, use_errno=True)


class Openings:
    """Files go by their last names alone, so one may be taken for another that it has used."""

    def __init__(self) -> None:
        self._descriptor = _libc.fanotify_init(_INIT, os.O_RDONLY)
        self._is_blind = self._has_gaps = self._descriptor < 0
        self._kinds: dict[str, int] = {}
        self._followed: set[str] = set()
        self._has_read_followed = False
        self._events = select.poll()
        if not self._is_blind:
            self._events.register(self._descriptor, select.POLLIN)

    def add(self, folder: str, further_kinds: int = 0) -> None:
        kinds = ctypes.c_uint64(further_kinds | _KINDS)
        has_failed = _libc.fanotify_mark(self._descriptor, _ADD, kinds, _FROM_HERE, os.fsencode(folder)) < 0
        if has_failed and ctypes.get_errno() not in (errno.ENOENT, errno.ENOTDIR, errno.EACCES):
            self._is_blind = self._has_gaps = True

    def follow(self, file: str) -> None:
        """For `may_have_read_followed`."""
        self._followed.add(file)
        if _libc.fanotify_mark(self._descriptor, _ADD, ctypes.c_uint64(READ), _FROM_HERE, os.fsencode(file)) < 0:
            self._is_blind = self._has_gaps = True

    def may_have_read_followed(self) -> bool:
        """In any call so far, or between two."""
        self._has_read_followed |= any(map(self.has_read, self._followed)) or self.may_have_missed("")
        return self._has_read_followed

    def remove(self, folder: str) -> None:
        kinds = ctypes.c_uint64(_KINDS)
        _libc.fanotify_mark(self._descriptor, _REMOVE | _DONT_FOLLOW, kinds, _FROM_HERE, os.fsencode(folder))

    def forget(self) -> None:
        if self._followed:
            self.may_have_read_followed()
        self._kinds, self._has_gaps = {}, self._is_blind

    @property
    def names(self) -> KeysView[str]:
        """Of all that it has read or made. "." stands for any folder that it has listed."""
        return self._kinds.keys()

    @contextmanager
    def without_listings(self) -> Iterator[None]:
        """For evoring's own walk through the folders."""
        self.take()
        has_listed = "." in self._kinds
        yield
        self.take()
        if not has_listed:
            self._kinds.pop(".", None)

    def has_read(self, name: str) -> bool:
        return bool(self._kinds.get(os.path.basename(name), 0) & READ)

    def may_have_missed(self, name: str) -> bool:
        """A new folder is used before it can be watched."""
        return (self._has_gaps and audit.has_native_code) or any(map(self.has_made, name.split("/")[:-1]))

    def has_made(self, name: str) -> bool:
        return bool(self._kinds.get(os.path.basename(name), 0) & CREATED)

    def take(self) -> None:
        for is_own, _, name, kinds in self.events() if self._events.poll(0) else ():
            if is_own:
                self._kinds[name] = self._kinds.get(name, 0) | kinds

    def events(self) -> Iterator[tuple[bool, bytes, str, int]]:
        """Those that wait, but for others' reads: whether it is our own, the folder's handle, the name, the kinds."""
        left = 0 if self._is_blind else waiting_bytes(self._descriptor)  # busy processes would keep adding more
        while left > 0:
            try:
                events, place, pid = os.read(self._descriptor, 65_536), 0, os.getpid()
            except BlockingIOError:
                return
            except OSError:  # user code has closed every descriptor
                self._is_blind = self._has_gaps = True
                return
            left *= bool(events)
            padded = events + bytes(_EVENT.size)  # the event for lost ones is shorter
            while place < len(events):
                size, kinds, process, handle_size = _EVENT.unpack_from(padded, place)
                if kinds & _LOST:
                    self._has_gaps = True
                elif process == pid or kinds & ~(READ | IS_A_FOLDER):
                    name_at = place + _EVENT.size + handle_size
                    name = os.fsdecode(events[name_at : place + size].partition(b"\0")[0])
                    yield process == pid, events[place + _HANDLE_AT : name_at], name, kinds
                place, left = place + (size or len(events)), left - _COUNTED_BYTES
