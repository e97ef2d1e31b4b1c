"""Finds an evaluation that reads the output of an earlier one, as when its solver has failed without writing any.

A cache is written once, or read before it is written. A *scratch* file is written and then read by call after call.
Only one evaluator uses a copy, so every event there is its own.
"""

import os
from collections import Counter

from evoring.evaluate.project.contents import State, state_of
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.inotify import CREATED, MODIFIED, READ, Watch
from evoring.evaluate.watch.ledger import MOST_NAMES, SCRATCH, Ledger

_READS = Use.READ, Use.PASS, Use.MENTION  # `make` reads what is up to date, but names none of it


class StaleOutputs:
    def __init__(self, folder: str, plan: Plan, ledger: Ledger) -> None:
        """The evaluators of a peer share the `ledger`."""
        self._folder, self._plan, self._ledger = folder, plan, ledger
        self._watch: Watch | None = None
        self._scratch = ledger.names(SCRATCH)
        self._passages = Counter[str]()
        self._named: set[str] = set()
        self._appended: set[str] = set()
        self._before: dict[str, State | None] = {}  # the scratch files, as this call found them

    def begin_call(self) -> None:
        self._before = {name: state_of(f"{self._folder}/{name}") for name in self._scratch}

    def note(self, use: Use, name: str) -> None:
        if use is Use.APPEND:
            self._appended.add(name)
        elif use in _READS and name not in self._named and not name.endswith(".py"):
            self._watch = self._watch or Watch()
            self._watch.add(os.path.dirname(f"{self._folder}/{name}"), MODIFIED | CREATED | READ)
            self._named.add(name)

    def end_call(self, is_an_evaluation: bool) -> str:
        """Gives the name of such an output, if the call has read one."""
        named, self._named, self._appended = self._named - self._appended, set(), set()
        first, seen = dict[str | None, int](), Counter[str | None]()
        for path, kinds in self._watch.events() if self._watch else ():
            first.setdefault(path, kinds)
            seen[path] |= kinds
        if len(self._passages) > MOST_NAMES:
            self._passages.clear()
        for name in named if is_an_evaluation and None not in seen else ():
            if seen[path := f"{self._folder}/{name}"] == seen[path] & READ != 0:
                if name in self._before and self._before[name] == state_of(path):
                    return name
            elif seen[path] & READ and not first[path] & READ:
                self._passages[name] += 1
                if self._passages[name] == 2 and not self._plan.leaves_out(name):
                    self._scratch.add(name)
                    self._ledger.add_names(SCRATCH, {name})
        return ""
