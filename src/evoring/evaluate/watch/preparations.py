"""Finds a load that prepares files where nothing is watched: among the `outputs`, or outside the project.

Every new evaluator would write them again while others read them. So such loads take turns, unless nothing
reads the files. The first call that may have read one itself does not count.
"""

import os
from collections.abc import Callable

from evoring.evaluate.project.contents import digest, held_by_family, held_open, own_cache, state_of
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.inotify import ITSELF, OPENED, READ, Watch
from evoring.evaluate.watch.ledger import Ledger
from evoring.evaluate.watch.openings import Openings


class Preparations:
    def __init__(self, folder: str, factory: str, own: Openings) -> None:
        self._ledger, self._mark = Ledger(os.path.join(own_cache(), "preparing")), digest((folder, factory), 8).hex()
        self._has_existed: dict[str, bool] = {}  # the files that the load may have written, by path
        self._read: set[str] = set()  # by the load's Python, or perhaps by its programs
        self._watch: Watch | None = None
        self._watched: set[str] = set()
        self._own, self._has_opened_one = own, False

    @property
    def are_expected(self) -> bool:
        """By the last load in this folder, whatever its snapshot."""
        return bool(self._ledger.read(self._mark))

    @property
    def are_watched(self) -> bool:
        return self._watch is not None

    def note(self, use: Use, path: str) -> None:
        if use in (Use.WRITE, Use.PASS, Use.MENTION) and not f"{path}/".startswith(tuple(audit.temporary)):
            self._has_existed.setdefault(path, os.path.exists(path))
        if use not in (Use.WRITE, Use.APPEND) and path in self._has_existed:
            self._read.add(path)

    def note_use(self, use: Use, path: str) -> None:
        """After the load."""
        if self._watched and use not in (Use.WRITE, Use.APPEND):
            self._has_opened_one |= os.path.realpath(path) in self._watched

    def files(self) -> set[str]:
        """After the load. A new one that stays open is this evaluator's own log."""
        held = held_open()
        states = ((path, state_of(path)) for path, is_old in self._has_existed.items() if is_old or path not in held)
        return {path for path, state in states if state and state[2] >= audit.call_began_ns}

    def expect(self, are_expected: bool) -> None:
        if are_expected != self.are_expected:
            self._ledger.write(self._mark, "yes" * are_expected)

    def watch(self, paths: set[str]) -> bool:
        """For a load that had no turn. False if it may have read them itself."""
        if not paths:
            return True
        self._watch, self._watched = Watch(), {*map(os.path.realpath, paths)}
        for path in paths:
            self._watch.add(path, OPENED | READ | ITSELF)
        for path in self._watched:
            self._own.follow(path)
        return not (self._watch.is_blind or paths & self._read or self._watched & held_by_family())

    def may_have_been_read(self, has_others: Callable[[], bool]) -> bool:
        """By the problem, since that load. `has_others()` is whether it has programs or helpers.

        A file that stays mapped is read with no event but its opening.
        """
        if not self._watch or (changes := self._watch.changes()) == {}:
            return False
        if changes is None or any(kinds & ~(OPENED | READ) for kinds in changes.values()):
            return True
        if any(kinds & READ for kinds in changes.values()):
            self._own.take()
            if self._has_opened_one or self._own.may_have_read_followed() or has_others():
                return True
        return bool(self._watched & held_by_family())
