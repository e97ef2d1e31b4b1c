"""The lock of a project's folder, which all evaluators of a machine share, whatever their peer or run.

A call of the problem holds it with the others, or alone if it takes a *turn*. A folder's bytes take only shared locks,
so a call locks the byte of its kind, and then gives way if another holds one that conflicts. A waiter also holds a
*ticket*: the byte whose number is the time at which it came. These locks need no file, end with their process, and
leave `flock` to the problem. They do not reach other machines, for which there is `Claim`.
"""

import fcntl
import os
import struct
import time
import zlib
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path

CLAIMS = ".evoring-machines"
FIRST_PAUSE_S, NEXT_IN_LINE_PAUSE_S, LONGEST_PAUSE_S = 0.0002, 0.005, 0.05
_TOGETHER, _ALONE = 0, 1  # the bytes before the tickets
_RANGE = struct.Struct("hhqqi4x")  # struct flock
_JOIN = _RANGE.pack(fcntl.F_RDLCK, os.SEEK_SET, _TOGETHER, 1, 0)
_LEAVE = _RANGE.pack(fcntl.F_UNLCK, os.SEEK_SET, _TOGETHER, 2, 0)
_ANY_OTHER, _FREE = _RANGE.pack(fcntl.F_WRLCK, os.SEEK_SET, _ALONE, 0, 0), struct.pack("h", fcntl.F_UNLCK)
_GET, _SET, _WAIT = 36, 37, 38  # F_OFD_GETLK, F_OFD_SETLK and F_OFD_SETLKW, which some builds of Python lack
_NETWORKED = tuple(b"nfs cifs smb lustre gpfs beegfs ceph fuse. 9p virtiofs panfs weka afs gfs2 ocfs2".split())


class Turns:
    def __init__(self, folder: str) -> None:
        self.descriptor = os.open(folder, os.O_RDONLY)
        self._is_held = False

    def enter(self, is_alone: bool, waiting: Callable[[], AbstractContextManager[object]]) -> bool:
        """Gives False if the file system has no locks."""
        try:
            if _is_locked(self.descriptor, _ALONE, 0) or not self._try(is_alone):
                with waiting():
                    self._queue(is_alone)
        except OSError:
            return False
        return True

    def try_alone(self) -> bool:
        with suppress(OSError):
            return self._try(is_alone=True)
        return False

    def try_together(self) -> bool:
        """Takes or keeps the lock, unless another has a turn or waits. Call `leave` if it fails."""
        try:
            if not self._is_held:
                self._is_held = True
                fcntl.fcntl(self.descriptor, _SET, _JOIN)
            return fcntl.fcntl(self.descriptor, _GET, _ANY_OTHER).startswith(_FREE)
        except OSError:
            return False

    def leave(self) -> None:
        if self._is_held:
            self._is_held = False
            try:  # noqa: SIM105, as `suppress` costs as much as the call
                fcntl.fcntl(self.descriptor, _SET, _LEAVE)
            except OSError:
                pass

    def _try(self, is_alone: bool) -> bool:
        self._is_held = True
        _lock(self.descriptor, fcntl.F_RDLCK, _ALONE if is_alone else _TOGETHER)
        if is_taken := _is_locked(self.descriptor, *((_TOGETHER, 2) if is_alone else (_ALONE, 1))):
            self.leave()
        return not is_taken

    def _queue(self, is_alone: bool) -> None:
        _lock(self.descriptor, fcntl.F_RDLCK, ticket := time.time_ns())
        try:
            pause_s = FIRST_PAUSE_S
            while _is_locked(self.descriptor, 2, ticket - 2):
                time.sleep(pause_s := min(1.1 * pause_s, LONGEST_PAUSE_S))
            pause_s = FIRST_PAUSE_S
            while not self._try(is_alone):
                time.sleep(pause_s := min(1.1 * pause_s, NEXT_IN_LINE_PAUSE_S))
        finally:
            _lock(self.descriptor, fcntl.F_UNLCK, ticket)


class Claim:
    """Tells the machines or runs that work in one folder of each other. Each locks a byte of its own in a file."""

    def __init__(self, file: Path | None, owner: bytes) -> None:
        self._file: int | None = None
        self._byte = 1 + zlib.crc32(owner)
        if file:
            with suppress(OSError):  # nothing can be written there, or it has no locks
                self._file = os.open(file, os.O_RDONLY | os.O_CREAT, 0o666)
                _lock(self._file, fcntl.F_RDLCK, self._byte)

    @classmethod
    def of_this_machine(cls, folder: str) -> "Claim":
        return cls(Path(folder, CLAIMS) if is_on_a_network(folder) else None, machine())

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)

    def has_rivals(self) -> bool:
        """Also if that cannot be told."""
        if self._file is None:
            return False
        with suppress(OSError):
            return _is_locked(self._file, 1, self._byte - 1) or _is_locked(self._file, self._byte + 1, 0)
        return True


def lock_before_the_claims(descriptor: int) -> None:
    """Waits to write in a file of claims. On NFS, `flock` would lock all their bytes."""
    fcntl.fcntl(descriptor, _WAIT, _RANGE.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0))


def machine() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


def is_on_a_network(folder: str) -> bool:
    device = b"%d:%d" % (os.major(number := os.stat(folder).st_dev), os.minor(number))
    mounts = (line for line in Path("/proc/self/mountinfo").read_bytes().splitlines() if line.split()[2] == device)
    return any(line.partition(b" - ")[2].startswith(_NETWORKED) for line in mounts)


def _lock(descriptor: int, kind: int, byte: int, count: int = 1) -> None:
    fcntl.fcntl(descriptor, _SET, _RANGE.pack(kind, os.SEEK_SET, byte, count, 0))


def _is_locked(descriptor: int, start: int, count: int) -> bool:
    """By another. A count of 0 stands for all further bytes."""
    found = fcntl.fcntl(descriptor, _GET, _RANGE.pack(fcntl.F_WRLCK, os.SEEK_SET, start, count, 0))
    return bool(_RANGE.unpack(found)[0] != fcntl.F_UNLCK)
