"""Finds an evaluation that reads the output of an earlier one, as when its solver has failed without writing any.

A cache is written once, or read before it is written. A *scratch* file is written and then read by call after call.
"""

from collections import Counter

from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.activity import Traffic
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.calls import Call
from evoring.evaluate.watch.ledger import MOST_NAMES, SCRATCH, STALE, Ledger

REPEATS_UNDER_SEARCHES = 5
_READS = frozenset((Use.READ, Use.PASS, Use.MENTION))  # `make` reads what is up to date, but names none of it


class StaleFiles:
    def __init__(self, plan: Plan, ledger: Ledger) -> None:
        self._plan, self._ledger = plan, ledger
        self._passages = Counter[str]()

    def read_by(self, call: Call, traffic: dict[str, Traffic]) -> set[str]:
        read = (name for name, uses in call.uses.items() if name in traffic and not _READS.isdisjoint(uses))
        unwritten = {name for name in read if traffic[name].is_read and not traffic[name].is_changed}
        if not call.is_alone:  # then `pins` answers for those of the snapshot, at less cost
            unwritten = {name for name in unwritten if name not in self._plan.files}
        return unwritten and unwritten & self._ledger.names(SCRATCH)

    def is_proved(self, call: Call, names: set[str], subject: bytes, is_swept: bool) -> bool:
        """A read that Python does not show may be the user's, so it must recur when that structure is tried again."""
        if not subject or any(Use.READ in call.uses[name] for name in names):
            return True
        marks = {f"{subject.hex()}-{each}" for each in range(REPEATS_UNDER_SEARCHES if is_swept else 1)}
        mark = set(sorted(marks - self._ledger.names(STALE))[:1])
        self._ledger.add_names(STALE, mark)
        return not mark & self._ledger.names(STALE)

    def learn_from(self, call: Call, traffic: dict[str, Traffic]) -> None:
        """An evaluation that had the folder to itself."""
        if len(self._passages) > MOST_NAMES:
            self._passages.clear()
        for name, uses in call.uses.items():
            file = traffic.get(name)
            if file and file.is_written and file.is_read_after and not (file.is_read_first or Use.APPEND in uses):
                self._passages[name] += not file.is_guessed
                if self._passages[name] == 2 and not self._plan.leaves_out(name):
                    self._ledger.add_names(SCRATCH, {name})
