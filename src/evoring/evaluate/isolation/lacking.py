"""Finds a call that has looked in vain for a file that the project has and its copy lacks, such as an ignored one.

It might fail for that, or go on with a default. An old output in the project is no such file, as the problem makes it.
"""

import os

from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.inotify import CREATED, Watch
from evoring.evaluate.watch.ledger import PRODUCTS, Ledger
from evoring.evaluate.watch.names import HIDDEN

_LOOKS = Use.READ, Use.UPDATE, Use.PASS, Use.LIST


class LackingFiles:
    def __init__(self, folder: str, plan: Plan, ledger: Ledger) -> None:
        """The evaluators of a peer share the `ledger`."""
        assert plan.copies
        self._folder, self._plan, self._ledger = folder, plan, ledger
        self._homes = tuple(map(os.fsdecode, plan.copies.homes))
        self._missed: set[str] = set()
        self._own: set[str] = set()
        self._watch: Watch | None = None  # only in a call that has missed one

    def note(self, use: Use, name: str) -> None:
        if name in self._plan.files or name in self._own or not self._is_left_out(use, name):
            return
        if use not in _LOOKS:
            self._take_for_own({name})
        elif not os.access(path := f"{self._folder}/{name}", os.F_OK):
            self._missed.add(name)
            self._watch = self._watch or Watch()
            self._watch.add(os.path.dirname(path), CREATED)

    def end_call(self, has_failed: bool) -> str:
        """Gives the name of one. Libraries look for hidden files such as `.git/HEAD`, and mostly do without them."""
        missed, self._missed, watch, self._watch = self._missed, set(), self._watch, None
        if not watch:
            return ""
        made = watch.changes() or {}
        watch.close()
        paths = {name: f"{self._folder}/{name}" for name in missed}
        self._take_for_own({name for name, path in paths.items() if path in made or os.path.lexists(path)})
        self._own |= self._ledger.names(PRODUCTS)
        needed = (name for name in missed - self._own if has_failed or not HIDDEN.search(f"/{name}"))
        return min(needed, default="")

    def _is_left_out(self, use: Use, name: str) -> bool:
        is_there = os.path.isdir if use is Use.LIST else os.path.isfile
        is_in_the_project = any(is_there(f"{home}/{name}") for home in self._homes)
        return name in self._plan.private or (is_in_the_project and self._plan.leaves_out(name))

    def _take_for_own(self, names: set[str]) -> None:
        self._own |= names
        self._ledger.add_names(PRODUCTS, names)
