"""The state that a forked worker must not share with its parent, or with other workers.

A fork has its parent's memory, but none of its other threads, and its descriptors are the parent's own. Left alone,
forks would move each other's place in a file and read each other's replies from a server, and so give wrong values.
"""

import fcntl
import gc
import io
import os
import re
import socket
import stat
import sys
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from typing import Any

from evoring.evaluate.watch.audit import variables_of

_ARCHIVES = (  # module, class, and the attribute that holds the file under it
    ("gzip", "GzipFile", "fileobj"),
    ("bz2", "BZ2File", "_fp"),
    ("lzma", "LZMAFile", "_fp"),
    ("compression.zstd", "ZstdFile", "_fp"),
    ("lz4.frame", "LZ4FrameFile", "_fp"),
    ("zipfile", "ZipFile", "fp"),
    ("tarfile", "TarFile", "fileobj"),
)
_BINARY = re.compile(rb"[\x00-\x06\x0e-\x1a\x1c-\x1f]")
_TRACKERS = ("multiprocessing.resource_tracker", "joblib.externals.loky.backend.resource_tracker")


def instances(*kinds: type) -> list[Any]:
    """All in this process. `isinstance` would wake lazy proxies."""
    everything = gc.get_objects()
    types = {each for each in set(map(type, everything)) if issubclass(each, kinds)}
    return [each for each in everything if type(each) in types]


class OpenFiles:
    """Made just before a fork."""

    def __init__(self) -> None:
        self.note_descriptors()
        self._native = _native_streams(self._files)
        self.archives = _archives() | self._native
        buffered = instances(io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
        plain = {1, 2, *self._files} - self.archives.keys()
        self._writers = [each for each in buffered if written_descriptor(each) in plain]
        self.flush()  # or every fork would write it again
        written = {written_descriptor(each) for each in self._writers}.intersection(self._files)
        self._extended = [each for each in written if each is not None and _is_at_the_end(each)]

    def catch_up(self) -> None:
        """In the caller, whose next write would overwrite what its forks have appended."""
        for descriptor in self._extended:
            with suppress(OSError):
                os.lseek(descriptor, 0, os.SEEK_END)

    def note_descriptors(self) -> None:
        self._files = [descriptor for descriptor, status in descriptors().items() if stat.S_ISREG(status.st_mode)]

    def flush(self) -> None:
        """A fork is killed when it is no longer needed, so it flushes after each evaluation."""
        for writer in self._writers:
            with suppress(OSError, ValueError):
                writer.flush()

    def detach_archives(self) -> None:
        """A compressed file or an archive is one stream, which a second writer would make unreadable."""
        for descriptor in self.archives:
            is_read = descriptor in self._native and _access(descriptor) == os.O_RDWR  # then a write fails instead
            with open(f"/proc/self/fd/{descriptor}", "rb") if is_read else open(os.devnull, "r+b") as nowhere:
                os.lseek(nowhere.fileno(), os.lseek(descriptor, 0, os.SEEK_CUR) if is_read else 0, os.SEEK_SET)
                os.dup2(nowhere.fileno(), descriptor, inheritable=False)

    def reopen(self) -> None:
        """Gives this process its own place in each file that it can read. One that was being extended still is."""
        extended = {written_descriptor(each) for each in self._writers}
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


def _is_at_the_end(descriptor: int) -> bool:
    with suppress(OSError):  # another thread may have closed it
        return os.lseek(descriptor, 0, os.SEEK_CUR) == os.fstat(descriptor).st_size
    return False


class FileLocks:
    """The free locks of the package `filelock`, just before a fork. It resets them there, and then refuses them."""

    def __init__(self) -> None:
        kinds = [*filter(None, map(variables_of(sys.modules.get("filelock")).get, ("FileLock", "SoftFileLock")))]
        found = instances(*kinds) if kinds and all(isinstance(each, type) for each in kinds) else []
        bound = (each for each in found if type(each) in kinds and getattr(each, "_creator_pid", 0) == os.getpid())
        self._free = [each for each in bound if not each.is_locked]

    def adopt(self) -> None:
        for lock in self._free:
            lock._creator_pid = os.getpid()


def written_descriptor(file: Any) -> int | None:
    with suppress(OSError, ValueError, AttributeError):
        return file.fileno() if file.writable() else None
    return None


def _archives() -> dict[int, str]:
    """The names of those that are open for writing, by descriptor."""
    kinds = {getattr(sys.modules[module], name): inner for module, name, inner in _ARCHIVES if module in sys.modules}
    files = [getattr(each, inner, None) for each in instances(*kinds) for inner in set(kinds.values())]
    written = filter(None, map(written_descriptor, files))
    return {descriptor: os.path.realpath(f"/proc/self/fd/{descriptor}") for descriptor in written if descriptor > 2}


def _native_streams(files: list[int]) -> dict[int, str]:
    """Likewise for those that native code has opened for writing, unless they hold plain text.

    Python and SQLite let no program inherit a descriptor, and most native code does. A binary stream counts either way.
    """
    found = {}
    for descriptor in set(files) - set(map(written_descriptor, instances(io.FileIO))):
        with suppress(OSError):
            if _access(descriptor) != os.O_RDONLY:
                with open(link := f"/proc/self/fd/{descriptor}", "rb") as file:
                    head = file.read(4096)
                is_pythons = not (os.get_inheritable(descriptor) or (head and _access(descriptor) == os.O_WRONLY))
                if not is_pythons and os.fstat(descriptor).st_nlink and (not head or _BINARY.search(head)):
                    found[descriptor] = os.path.realpath(link)
    return found


def _access(descriptor: int) -> int:
    return fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE


def descriptors() -> dict[int, os.stat_result]:
    """All but the standard ones."""
    found = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            found[descriptor] = os.fstat(descriptor)
    return {descriptor: status for descriptor, status in found.items() if descriptor > 2}


def cut(connections: Collection[int]) -> None:
    """And standard input. Clients that can reconnect do so; others fail, and that is noticed."""
    dead, other_end = socket.socketpair()
    other_end.close()
    with dead, open(os.devnull) as nothing:
        for descriptor in connections:
            os.dup2(dead.fileno(), descriptor, inheritable=False)
        os.dup2(nothing.fileno(), 0)


def connections() -> list[int]:
    """Streams to other processes. A pipe with both ends here is a queue, which is made for sharing."""
    statuses = descriptors()
    ends = Counter(status.st_ino for status in statuses.values() if stat.S_ISFIFO(status.st_mode))
    trackers = {getattr(getattr(sys.modules.get(name), "_resource_tracker", None), "_fd", None) for name in _TRACKERS}
    found = []
    for descriptor, status in statuses.items():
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
