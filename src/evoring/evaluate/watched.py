"""Data that evaluations use without opening it through Python: files that are only named, mapped or held open.

Nothing shows who has changed one, and it may have been an evaluation on another machine. So a change is an edit only
where evaluations do not write: in a program, in a file without write permission, or in one that is held open to read.

Any other file is *unsure*. A noisy run would stop for its own output, so it does not watch those. Other runs test the
worker, and give the file up once its changes have proved harmless.
"""

import fcntl
import os
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from evoring.evaluate.contents import State, Unwatched, state_of

HARMLESS_AFTER = 2  # changes of an unsure file; a worker that fails its test sees no more
LOGS = (".log", ".out", ".err")
PROGRAMS = (b"#!", b"\x7fELF")  # how they begin


class Watched:
    def __init__(self, can_test: bool) -> None:
        self._can_test = can_test
        self._states: dict[str, State] = {}
        self._changes_left: dict[str, int] = {}  # of the unsure

    def __bool__(self) -> bool:
        return bool(self._states)

    def add_named(self, path: str, state: State | None) -> bool:
        """Whether it is watched."""
        if state is None:
            return False
        if path not in self._states and not _is_never_an_output(path):
            if not self._can_test or path.endswith(LOGS):
                return False
            self._changes_left[path] = HARMLESS_AFTER
        self._states.setdefault(path, state)
        return True

    def add_those_held_open(self, files: Iterable[tuple[str, State]]) -> None:
        """Python's mmap keeps a descriptor too. One that has changed since it was opened is a cache."""
        modes: defaultdict[str, set[int]] = defaultdict(set)
        for descriptor in os.listdir(Unwatched("/proc/self/fd")):
            with suppress(OSError):
                mode = fcntl.fcntl(int(descriptor), fcntl.F_GETFL) & os.O_ACCMODE
                modes[os.readlink(f"/proc/self/fd/{descriptor}")].add(mode)
        for path, state in files:
            is_only_read = modes.get(os.path.realpath(path)) == {os.O_RDONLY}
            if is_only_read and state_of(path) == state and not path.endswith(LOGS):
                self._states.setdefault(path, state)

    def forget(self, path: str) -> None:
        self._states.pop(path, None)

    def look(self) -> tuple[dict[str, State], list[str]]:
        """After an evaluation. Gives those that have changed, with their state before, and those that it gives up."""
        edited, harmless = {}, []
        for path, last in tuple(self._states.items()):
            if (now := state_of(path) or last) == last:
                continue
            if self._changes_left.get(path) == 0:
                harmless.append(path)
                self.forget(path)
            else:
                edited[path], self._states[path] = last, now
                if path in self._changes_left:
                    self._changes_left[path] -= 1
        return edited, harmless


def _is_never_an_output(path: str) -> bool:
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        is_writable = os.access(path, os.W_OK) and os.stat(path).st_mode & 0o222
        return not is_writable or file.read(4).startswith(PROGRAMS)
    return False
