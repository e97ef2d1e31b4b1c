"""Finds out whether evaluations that share a file disturb each other, by repeating some of their results.

Files alone cannot show one, as a lock or equal contents make sharing right. But a right function repeats its score.
So the first such results are repeated, and then a few. A score that differs is kept out. It may be a fluke, so for a
while every result is repeated, and a second that differs ends the peer.
"""

from collections.abc import Sequence

from evoring.model.search import SLOW_REFERENCE_S

FIRST = 8
FIRST_IF_SLOW = 3
FIRST_IF_QUICK, QUICK_S = 64, 10.0  # as many as take that long together
LATER_SHARE = 0.01
AFTER_A_MISS = 64
LEEWAY = 10  # times the tolerance; a smaller difference is left to the other checks
NAMES_SHOWN = 3
CLASH = "evaluations that run at the same time may get each other's scores"
REMEDY = "Give each evaluation a temporary folder for its files"
IF_NOISY = "Only if scores still vary then, set `noisy = true` under [problem]"
ADVICE = f"{REMEDY}. Scores so far may be wrong, so begin a new run, or fork this one with --rescore. {IF_NOISY}"


class Clashes:
    def __init__(self, was_refused: bool) -> None:
        self._results = 0
        self._due = AFTER_A_MISS * was_refused
        self.has_missed = False

    def is_due(self, seconds: float, is_affordable: bool) -> bool:
        """For every such result."""
        self._results += 1
        if self._due:
            self._due -= 1
            return True
        self.has_missed = False
        first = FIRST if seconds < SLOW_REFERENCE_S else FIRST_IF_SLOW * is_affordable
        is_quick = self._results <= FIRST_IF_QUICK and self._results * seconds <= QUICK_S
        return is_quick or self._results <= first or self._results % round(1 / LATER_SHARE) == 0

    def note_miss(self) -> bool:
        """Whether it is the second."""
        is_second, self.has_missed, self._due = self.has_missed, True, AFTER_A_MISS
        return is_second


def finding(files: Sequence[str], fitness: float, again: float) -> str:
    names = ", ".join(files[:NAMES_SHOWN])
    return f"{CLASH}, as they share {names}: one structure scored {fitness!r}, and then {again!r}"
