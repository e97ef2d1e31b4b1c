"""Learns which files the Python programs that a problem starts have used. `startup.sitecustomize` logs them."""

import os
import tempfile
import threading
from collections.abc import Callable
from contextlib import suppress

from evoring.evaluate.project.contents import state_of
from evoring.evaluate.startup import sitecustomize
from evoring.evaluate.watch import audit

FOLLOW_EVERY_S = 0.02
EMPTIED_AT_BYTES = 1_000_000


class Scripts:
    def __init__(self, listener: Callable[[audit.Use, str, bool], None]) -> None:
        """The listener gets each use after it has happened, and whether the script's own code chose the path."""
        self._listener, self._lock = listener, threading.Lock()
        self._follower: tuple[threading.Thread, threading.Event] | None = None
        folders = os.path.dirname(sitecustomize.__file__), os.environ.get("PYTHONPATH")
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, folders))
        self._keeps_reads = False
        self.open()
        os.register_at_fork(after_in_child=self._forget_threads)

    def _forget_threads(self) -> None:
        """The follower may hold the lock at the moment of a fork."""
        self._lock, self._follower, self._keeps_reads = threading.Lock(), None, False

    def report_to_the_parent(self) -> None:
        """In a fork that the problem has made."""
        sitecustomize.report_to(self._path, self._identity, self._lasting_path)

    def open(self) -> None:
        """The log has no name, so it ends with this process. Each fork needs its own."""
        self._path, self._identity, self._place = audit.Unwatched(), "", 0
        with suppress(OSError), audit.paused(), tempfile.TemporaryFile() as log:
            reader = os.open(f"/proc/self/fd/{log.fileno()}", os.O_RDONLY)  # a writer would keep a load unshared
            self._path = audit.Unwatched(f"/proc/{os.getpid()}/fd/{reader}")
            self._identity = sitecustomize.identity(self._path)
        self._lasting = os.open(os.devnull, os.O_RDONLY)
        self._lasting_path = audit.Unwatched(f"/proc/{os.getpid()}/fd/{self._lasting}")
        os.environ[sitecustomize.VARIABLE] = f"{self._path} {self._identity} {self._lasting_path}"

    def keep_reads_in(self, file: str) -> None:
        """A kill may come before this process has looked. So the scripts also enter each read there, until it has.

        An empty name ends that.
        """
        with self._lock, suppress(OSError):
            if (file or self._keeps_reads) and self._is_open():
                opened = os.open(audit.Unwatched(file or os.devnull), os.O_RDONLY | os.O_CREAT, 0o600)
                os.dup2(opened, self._lasting, inheritable=False)
                os.close(opened)
                self._keeps_reads = bool(file)

    def _is_open(self) -> bool:
        """User code may have closed every descriptor, and got their numbers for its own files."""
        return sitecustomize.identity(self._path) == self._identity

    def read(self) -> None:
        with self._lock, suppress(OSError):
            if os.stat(self._path).st_size > self._place and self._is_open():
                with open(self._path, "rb") as log:
                    log.seek(self._place)
                    *entries, rest = log.read().split(b"\0")
                    self._place = log.tell() - len(rest)
                for entry in entries:
                    with suppress(ValueError):  # a full disk has cut it short
                        event, flags, is_chosen, path = os.fsdecode(entry).split(" ", 3)
                        if found := audit.reported(event, path, int(flags)):
                            self._listener(*found, is_chosen == "1")
            has_reads = self._keeps_reads and os.fstat(self._lasting).st_size and self._is_open()
            if has_reads and os.stat(self._path).st_size == self._place:
                os.truncate(self._lasting_path, 0)

    def follow(self) -> None:
        """Reads the log as it grows, until `finish`."""

        def repeat() -> None:
            while not ended.wait(FOLLOW_EVERY_S):
                self.read()

        if not self._follower:
            self._follower = threading.Thread(target=repeat, daemon=True), (ended := threading.Event())
            self._follower[0].start()

    def finish(self) -> None:
        """After a load or an evaluation."""
        if self._follower:
            self._follower[1].set()
            self._follower[0].join()
            self._follower = None
        self.read()
        with suppress(OSError):
            if self._place > EMPTIED_AT_BYTES and self._is_open():
                os.truncate(self._path, 0)
                self._place = 0


def changed_since_read(file: str) -> list[str]:
    """The paths of those that were left in a file of `keep_reads_in`."""
    with suppress(FileNotFoundError), open(audit.Unwatched(file), "rb") as log:
        entries = [os.fsdecode(each).partition(" ") for each in log.read().split(b"\0")[:-1]]
        return [path for then, _, path in entries if (now := state_of(path)) and str(now[2]) != then]
    return []
