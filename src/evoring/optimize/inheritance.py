"""What a fork of the calling program must not share with it, or with other forks.

A fork has the program's memory, but none of its other threads, and its descriptors are the program's own. Left alone,
forks would move each other's place in a file and read each other's replies from a server, and so give wrong values.
"""

import fcntl
import gc
import io
import os
import socket
import stat
import sys
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from typing import Any

from threadpoolctl import ThreadpoolController

_OMP_PAUSE_HARD = 2
_TRACKERS = ("multiprocessing.resource_tracker", "joblib.externals.loky.backend.resource_tracker")


def instances(*kinds: type) -> list[Any]:
    """All in this process. `isinstance` would wake lazy proxies."""
    everything = gc.get_objects()
    types = {each for each in set(map(type, everything)) if issubclass(each, kinds)}
    return [each for each in everything if type(each) in types]


class Inheritance:
    """Made in the caller, just before it forks. Its other threads may close and open descriptors until then."""

    def __init__(self) -> None:
        self._libraries = ThreadpoolController()
        for library in self._libraries.select(prefix="libgomp").lib_controllers:
            # GNU's OpenMP would wait in a fork for threads that it lacks. The caller starts new ones when it needs to.
            with suppress(AttributeError):
                library.dynlib.omp_pause_resource_all(_OMP_PAUSE_HARD)
        self._files = _regular_files()
        buffered = instances(io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
        self._writers = [each for each in buffered if _written_descriptor(each) in {1, 2, *self._files}]
        self.flush()  # or every fork would write it again
        self.has_connections = bool(_connections())

    def flush(self) -> None:
        """A fork is killed when it is no longer needed, so it flushes after each evaluation."""
        for writer in self._writers:
            with suppress(OSError, ValueError):
                writer.flush()

    def part_from_caller(self, threads: int, own: Collection[int]) -> None:
        """In the first fork, from which the others are made. It keeps its `own` connections."""
        self._files, connections = _regular_files(), [each for each in _connections() if each not in own]
        dead, other_end = socket.socketpair()
        other_end.close()
        with dead, open(os.devnull) as nothing:
            for descriptor in connections:  # clients that can reconnect do so; others fail, and that is noticed
                os.dup2(dead.fileno(), descriptor, inheritable=False)
            os.dup2(nothing.fileno(), 0)
        self.reopen_files()
        self._libraries.limit(limits=threads)
        if torch := sys.modules.get("torch"):
            torch.set_num_threads(threads)
        if loky := sys.modules.get("joblib.externals.loky.reusable_executor"):  # scikit-learn's `n_jobs`
            self._callers_pool = vars(loky).get("_executor")  # held, as its finalizer would stop it
            vars(loky)["_executor"] = None

    def reopen_files(self) -> None:
        """Gives this process its own place in each file that it can read. One that was being extended still is."""
        extended = {_written_descriptor(each) for each in self._writers}
        for descriptor in self._files:
            with suppress(OSError):
                flags, place = fcntl.fcntl(descriptor, fcntl.F_GETFL), os.lseek(descriptor, 0, os.SEEK_CUR)
                if flags & os.O_ACCMODE != os.O_WRONLY:
                    appends = descriptor in extended and place == os.fstat(descriptor).st_size
                    flags = flags & (os.O_ACCMODE | os.O_APPEND) | os.O_APPEND * appends
                    own = os.open(f"/proc/self/fd/{descriptor}", flags)
                    os.lseek(own, place, os.SEEK_SET)
                    os.dup2(own, descriptor, os.get_inheritable(descriptor))
                    os.close(own)


def _written_descriptor(file: io.IOBase) -> int | None:
    with suppress(OSError, ValueError, AttributeError):
        return file.fileno() if file.writable() else None
    return None


def _descriptors() -> dict[int, os.stat_result]:
    """All but the standard ones."""
    found = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            found[descriptor] = os.fstat(descriptor)
    return {descriptor: status for descriptor, status in found.items() if descriptor > 2}


def _regular_files() -> list[int]:
    return [descriptor for descriptor, status in _descriptors().items() if stat.S_ISREG(status.st_mode)]


def _connections() -> list[int]:
    """Streams to other processes. A pipe with both ends here is a queue, which is made for sharing."""
    descriptors = _descriptors()
    ends = Counter(status.st_ino for status in descriptors.values() if stat.S_ISFIFO(status.st_mode))
    trackers = {getattr(getattr(sys.modules.get(name), "_resource_tracker", None), "_fd", None) for name in _TRACKERS}
    found = []
    for descriptor, status in descriptors.items():
        with suppress(OSError):
            if stat.S_ISSOCK(status.st_mode):
                is_private = not _is_datagram(descriptor)
            elif stat.S_ISFIFO(status.st_mode):
                is_private = ends[status.st_ino] == 1 and descriptor not in trackers
            else:
                is_private = os.readlink(f"/proc/self/fd/{descriptor}") == "anon_inode:[eventpoll]"
            found += [descriptor] * is_private
    return found


def _is_datagram(descriptor: int) -> bool:
    """As for syslog. SOCK_NONBLOCK only keeps Python from changing the socket's mode to suit its default timeout."""
    borrowed = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, 0, descriptor)
    try:
        return borrowed.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_DGRAM
    finally:
        borrowed.detach()
