"""Puts back the settings of the process that user code has changed: its folder, its variables and its umask."""

import os
import sys
from collections.abc import Callable
from contextlib import suppress
from types import FrameType


class Surroundings:
    """As they are when this is made."""

    def __init__(self) -> None:
        self._folder = os.getcwdb()
        # Comparing the dict behind `os.environ` is fifty times as quick as copying through its interface.
        self._variables: dict[bytes, bytes] = vars(os.environ)["_data"]
        self._saved = dict(self._variables)
        self._hears_of_changes = self._is_unchanged = False  # the variables
        with open("/proc/self/status", "rb") as status:  # `os.umask` cannot read it without changing it for a moment
            self._umask = int(status.read().partition(b"Umask:")[2].split()[0], 8)

    def set_variable(self, name: str, value: str) -> None:
        os.environ[name], self._saved[name.encode()] = value, value.encode()

    def restore(self) -> set[bytes]:
        """Gives the names of the variables that had changed, and others for the folder and the umask."""
        changed = set()
        try:
            has_moved = os.getcwdb() != self._folder
        except OSError:  # user code has entered a folder and removed it
            has_moved = True
        if has_moved:
            changed.add(b"=folder")
            with suppress(OSError):
                os.chdir(self._folder)
        if os.umask(self._umask) != self._umask:
            changed.add(b"=umask")
        if not self._is_unchanged and self._variables != self._saved:
            changed.update(name for name, _ in self._variables.items() ^ self._saved.items())
            for name in self._variables.keys() - self._saved.keys():
                del os.environb[name]
            os.environb.update(self._saved.items() - self._variables.items())
        self._is_unchanged = self._hears_of_changes
        return changed

    def keep_what_imports_set(self) -> None:
        """A module is imported only once, so the variables that it sets then must stay."""

        def watched(change: Callable[..., None]) -> Callable[..., None]:
            def call(name: bytes, *value: bytes) -> None:
                self._is_unchanged = False
                change(name, *value)
                if _is_importing(sys._getframe()):
                    self._saved.pop(os.fsencode(name), None)
                    self._saved.update((os.fsencode(name), os.fsencode(each)) for each in value)

            return call

        os.putenv, os.unsetenv = watched(os.putenv), watched(os.unsetenv)  # `os.environ` calls these
        self._hears_of_changes = True


def _is_importing(frame: FrameType | None) -> bool:
    """Only frames of user code count, since a fork still has those of its parent below the worker's."""
    while frame and frame.f_globals.get("__name__") != "evoring.evaluate.workers.worker":
        if frame.f_code.co_filename.startswith("<frozen importlib"):
            return True
        frame = frame.f_back
    return False
