"""What the threads and forks of one evaluation must agree on, so that they all get the same `trial().dir`."""

import fcntl
import mmap
import os
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager

_BEGUN, _OPENED_IN, _NUMBER = range(3)


class Kin:
    def __init__(self) -> None:
        self._words = memoryview(mmap.mmap(-1, 24)).cast("q")  # a fork shares these
        self._file = tempfile.TemporaryFile(dir="/dev/shm", buffering=0)  # noqa: SIM115
        self._begun, self._token = 0, os.urandom(8).hex()
        self._renew_lock()
        os.register_at_fork(after_in_child=self._renew_lock)

    def begin(self) -> None:
        self._begun = self._words[_BEGUN] = self._begun + 1

    @property
    def is_left_over(self) -> bool:
        """Whether this process is a fork from an earlier evaluation."""
        return self._begun != self._words[_BEGUN]

    @property
    def name(self) -> str:
        """One that no other evaluation has, and that cannot be guessed."""
        return f"{self._token}-{self._begun}"

    @property
    def folder(self) -> int | None:
        """The number of the folder that the first of them has opened, if any has."""
        return self._words[_NUMBER] if self._words[_OPENED_IN] == self._begun > 0 else None

    @folder.setter
    def folder(self, number: int | None) -> None:
        self._words[_NUMBER], self._words[_OPENED_IN] = number or 0, 0 if number is None else self._begun

    @contextmanager
    def alone(self) -> Iterator[None]:
        with self.lock:
            fcntl.lockf(self._file, fcntl.LOCK_EX)
            try:
                yield
            finally:
                fcntl.lockf(self._file, fcntl.LOCK_UN)

    def _renew_lock(self) -> None:
        self.lock = threading.RLock()
