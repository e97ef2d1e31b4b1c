"""Data that evaluations use without opening it through Python: files that are only named, mapped or held open.

A change to one may be an edit, or an output that is seldom written. So the job is done again. A file that goes on
changing under it is an output, and one that is quiet then has been edited.
"""

import os
import time
from collections.abc import Iterable
from contextlib import suppress

from evoring.host.evaluator.contents import State, Unwatched, state_of

RESTLESS_S = 5.0  # longer than it takes to copy most files over it
LOGS = (".log", ".out", ".err")


class Watched:
    def __init__(self) -> None:
        self.suspects: dict[str, tuple[State, float]] = {}  # their last quiet state, and when they left it
        self._states: dict[str, State] = {}

    def __bool__(self) -> bool:
        return bool(self._states)

    def add(self, path: str, state: State | None) -> bool:
        if state is None or path.endswith(LOGS):
            return False
        self._states.setdefault(path, state)
        return True

    def add_those_held_open(self, files: Iterable[tuple[str, State]]) -> None:
        """Python's mmap keeps a descriptor too. One that has changed since it was opened is a cache."""
        held = set()
        for descriptor in os.listdir(Unwatched("/proc/self/fd")):
            with suppress(OSError):
                held.add(os.readlink(f"/proc/self/fd/{descriptor}"))
        for path, state in files:
            if os.path.realpath(path) in held and state_of(path) == state:
                self.add(path, state)

    def forget(self, path: str) -> None:
        self._states.pop(path, None)
        self.suspects.pop(path, None)

    def look(self) -> tuple[dict[str, State], list[str]]:
        """After an evaluation. Gives those that have been edited, with their state before, and the outputs."""
        edited, outputs = {}, []
        for path, last in tuple(self._states.items()):
            if (now := state_of(path) or last) != last:
                self._states[path] = now
                if time.monotonic() - self.suspects.setdefault(path, (last, time.monotonic()))[1] > RESTLESS_S:
                    outputs.append(path)
            elif path in self.suspects:
                edited[path] = self.suspects.pop(path)[0]
        return edited, outputs
