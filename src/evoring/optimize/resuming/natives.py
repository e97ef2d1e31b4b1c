"""What a fork itself has done with files, as fanotify shows it. Python's audit hook sees nothing of native libraries.

It covers the working folder, and the folders to which the function's values and the space lead.
"""

import fcntl
import os
import struct
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from evoring.evaluate import weights
from evoring.evaluate.watch.audit import Unwatched, is_installed
from evoring.evaluate.watch.inotify import CREATED, IS_A_FOLDER, MODIFIED, READ, REMOVED
from evoring.evaluate.watch.openings import Openings
from evoring.evaluate.watch.programs import MOST_FOLDERS, folders_below
from evoring.optimize.resuming import logs

NAMED, _FOLDERS = "named-paths", "folders"  # logs
_RUNNING = "running-evaluations"
_SYSTEM = "/proc/", "/sys/", "/dev/"
_LOOK_S = 0.02


class Used(NamedTuple):
    """During one evaluation."""

    read: set[str]
    written: set[str]
    changed: set[str]  # by another process
    overtaken: set[str]  # those of them that it had read before


class Natives:
    def __init__(self, scratch: Path, home: str) -> None:
        self._openings, self._folders = Openings(), dict[bytes, str]()
        if not (folders := logs.texts_in(scratch / _FOLDERS)):
            logs.add_texts(scratch / _FOLDERS, folders := _folders_of(home, logs.texts_in(scratch / NAMED)))
        for folder in dict.fromkeys(folders):
            self._openings.add(folder, MODIFIED | REMOVED)
            with suppress(OSError):  # the event tells the folder's handle
                os.close(os.open(Unwatched(folder), os.O_RDONLY | os.O_DIRECTORY))
            for is_own, handle, name, _ in self._openings.events():
                if is_own and name == ".":
                    self._folders.setdefault(handle, folder)
        # An evaluation locks the byte of its start, and keeps that time in its slot, until it has logged what it wrote.
        self._running = os.open(Unwatched(scratch / _RUNNING), os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        os.write(self._running, bytes(8))
        self._slot: int | None = os.lseek(self._running, 0, os.SEEK_CUR) - 8
        fcntl.fcntl(self._running, fcntl.F_SETFL, 0)
        self._written: set[str] = set()

    def begin(self) -> None:
        self._mark(fcntl.LOCK_SH, time.monotonic_ns())
        self._written = self.used().written

    def used(self) -> Used:
        used, self._written = Used(set(), self._written, set(), set()), set()
        for is_own, handle, name, kinds in self._openings.events():
            if kinds & IS_A_FOLDER or handle not in self._folders:
                continue
            path, is_a_write = f"{self._folders[handle]}/{name}", kinds & (MODIFIED | CREATED | REMOVED)
            if is_own and kinds & READ:
                used.read.add(path)
            if is_own and is_a_write:
                database = path.removesuffix("-wal")  # any process may move what was written into that
                used.written.update((path, database if kinds & MODIFIED else path))
            elif is_a_write and path not in used.changed:
                used.changed.add(path)
                used.overtaken.update({path} & used.read)
        if self._openings.may_have_missed(""):
            self.lose_track()
        return used

    def end(self) -> None:
        self._mark(fcntl.LOCK_UN, 0)

    def lose_track(self) -> None:
        """This evaluation may have written more than it can log, as one that is killed may."""
        self._slot = None

    def _mark(self, lock: int, began_ns: int) -> None:
        with suppress(OSError):  # user code has closed every descriptor
            if self._slot is not None:
                os.pwrite(self._running, struct.pack("q", began_ns), self._slot)
            fcntl.lockf(self._running, lock, bool(began_ns), began_ns)

    def have_all_logged(self, is_needed: Callable[[], bool]) -> bool:
        """Whether all writes so far are in the log. It waits for running evaluations, outside the timeout."""
        now_ns = time.monotonic_ns()
        while is_needed():
            try:
                fcntl.lockf(self._running, fcntl.LOCK_EX | fcntl.LOCK_NB, now_ns)
                break
            except BlockingIOError:
                weights.job.show_life()
                time.sleep(_LOOK_S)
        fcntl.lockf(self._running, fcntl.LOCK_UN)
        slots = memoryview(os.pread(self._running, os.fstat(self._running).st_size, 0)).cast("q")
        return not any(0 < began_ns < now_ns for began_ns in slots)


def _folders_of(home: str, named: Iterable[str]) -> list[str]:
    """A name may be only the beginning of a path, or a pattern."""
    folders = [folder for folder, _ in folders_below(home)]
    places = (os.path.abspath(os.path.expanduser(each.partition("*")[0].partition("{")[0])) for each in named)
    for top in dict.fromkeys(each if os.path.isdir(each) else os.path.dirname(each) for each in places):
        if not (top in ("/", *folders) or f"{top}/".startswith(_SYSTEM) or is_installed(top)):
            folders += [folder for folder, _ in folders_below(top)] if len(folders) < 2 * MOST_FOLDERS else [top]
    return folders
