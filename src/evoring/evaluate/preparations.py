"""Finds a load that prepares files where nothing is watched: among the `outputs`, or outside the project.

Every new evaluator would write them again while others read them. So such loads take turns.
"""

import os

from evoring.evaluate import audit
from evoring.evaluate.audit import Use
from evoring.evaluate.contents import digest, held_open, own_cache, state_of
from evoring.evaluate.ledger import Ledger


class Preparations:
    def __init__(self, folder: str, factory: str) -> None:
        self._ledger, self._mark = Ledger(os.path.join(own_cache(), "preparing")), digest((folder, factory), 8).hex()
        self._has_existed: dict[str, bool] = {}  # the files that the load may have written, by path

    @property
    def are_expected(self) -> bool:
        """By the last load in this folder, whatever its snapshot."""
        return bool(self._ledger.read(self._mark))

    def note(self, use: Use, path: str) -> None:
        if use in (Use.WRITE, Use.PASS, Use.MENTION) and not f"{path}/".startswith(tuple(audit.temporary)):
            self._has_existed.setdefault(path, os.path.exists(path))

    def after_the_load(self, has_failed: bool) -> set[str]:
        """Gives the files. An empty one is a lock, and a new one that stays open is this evaluator's own log."""
        held = held_open()
        states = ((path, state_of(path)) for path, is_old in self._has_existed.items() if is_old or path not in held)
        if paths := {path for path, state in states if state and state[0] and state[2] >= audit.call_began_ns}:
            self._ledger.write(self._mark, "yes")
        elif not has_failed:
            self._ledger.remove(self._mark)
        return paths
