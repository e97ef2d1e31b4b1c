"""Finds a load that prepares files where nothing is watched: among the `outputs`, or outside the project.

Every new evaluator would write them again while others read them. So such loads take turns, unless nothing
reads the files. They do from the first read on, and a call does not count if a read may have met a write.
"""

import os
from contextlib import suppress

from evoring.evaluate import audit
from evoring.evaluate.audit import Unwatched, Use
from evoring.evaluate.contents import digest, held_by_family, held_open, own_cache, state_of
from evoring.evaluate.ledger import LOADS_IN_TURN, Ledger
from evoring.evaluate.watch import CLOSED, CREATED, ITSELF, MODIFIED, OPENED, READ, REMOVED, Watch

_ALONE = "-alone"  # ends the name of a load that has a turn


class Preparations:
    def __init__(self, folder: str, factory: str, ledger: str) -> None:
        self._ledger, self._mark = Ledger(os.path.join(own_cache(), "preparing")), digest((folder, factory), 8).hex()
        self._has_existed: dict[str, bool] = {}  # the files that the load may have written, by path
        self._read: set[str] = set()  # by the load's Python, or perhaps by its programs
        self._watch: Watch | None = None
        self._watched: set[str] = set()
        self._shared, self._all_loads, self._name = Ledger(ledger), f"{ledger}/loads", os.urandom(8).hex()
        self._loads = {"unknown"}  # those under way, as of the watch's last event
        self._is_read = self._is_open = False
        self._is_unclear = False  # not every use was a lone opening, reading and closing between the loads

    @property
    def are_expected(self) -> bool:
        """By the last load in this folder, whatever its snapshot."""
        return bool(self._ledger.read(self._mark))

    def begin(self, is_alone: bool) -> None:
        self._name += _ALONE * is_alone
        self._shared.write(f"loads/{self._name}", "")

    def end(self) -> None:
        self._shared.remove(f"loads/{self._name}")

    def note(self, use: Use, path: str) -> None:
        if use in (Use.WRITE, Use.PASS, Use.MENTION) and not f"{path}/".startswith(tuple(audit.temporary)):
            self._has_existed.setdefault(path, os.path.exists(path))
        if use not in (Use.WRITE, Use.APPEND) and path in self._has_existed:
            self._read.add(path)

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
        self._watch.add(self._all_loads, CREATED | REMOVED | ITSELF)
        with suppress(OSError):
            self._loads = set(os.listdir(Unwatched(self._all_loads)))
        for path in paths:
            self._watch.add(path, OPENED | CLOSED | READ | MODIFIED | ITSELF)
        return not (self._watch.is_blind or paths & self._read or self._is_held())

    def may_be_misread(self) -> bool:
        """Whether any process may have read one while it was written, since the last evaluation."""
        if self._watch is None:
            return False
        was_read, is_written = self._is_read, self._has_a_rival()
        for path, kinds in self._watch.events():
            if path is None or path == self._all_loads:
                self._is_read = self._is_unclear = is_written = True
            elif kinds & (CREATED | REMOVED):
                (self._loads.add if kinds & CREATED else self._loads.discard)(os.path.basename(path))
            elif kinds & (READ | ITSELF):
                self._is_unclear |= not self._is_open
                self._is_read, self._is_open = True, not kinds & CLOSED
            elif not self._loads:
                is_written |= bool(kinds & MODIFIED)
                self._is_unclear |= self._is_open
                self._is_open = not kinds & CLOSED
            is_written |= self._has_a_rival()
            self._is_unclear |= self._is_open and self._has_a_rival()
        self._is_read = self._is_read or (self._is_open and self._is_held())
        if self._is_read and not was_read:
            self._shared.write(LOADS_IN_TURN, "yes")
            self.expect(True)
        return self._is_read and self._is_unclear and is_written

    def _is_held(self) -> bool:
        """A file that stays mapped is read with no event."""
        return not self._watched.isdisjoint(held_by_family())

    def _has_a_rival(self) -> bool:
        return not all(name.endswith(_ALONE) for name in self._loads)
