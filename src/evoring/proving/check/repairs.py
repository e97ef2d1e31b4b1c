"""When the ring must have made up for a lost disk, whoever held the other copies.

P1's 30 s begin again after a fault that may have kept a holder from making a copy. They stand still while so many
machines are down that those may have all the copies that are left, or that too few are up to take a new one.
"""

from bisect import bisect, bisect_left
from collections import Counter
from itertools import accumulate, pairwise
from math import inf
from operator import attrgetter
from typing import NamedTuple
from weakref import WeakKeyDictionary

from evoring.proving.check.conditions import REPAIRABLE
from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.machines import Process

REPAIR_S = 30.0


class _Span(NamedTuple):
    begin: float
    end: float
    is_troubled: bool
    down: int  # machines that will be back
    members: int


class _Repairs:
    def __init__(self, facts: Facts) -> None:
        self._copies = facts.setup.copies
        self._spans = _spans(facts)
        places = [own for own in facts.machines.of_peer if own]
        self._losses = sorted(
            [each.begin for own in places for each in own[1:] if each.launch.disk != "intact"]
            + [own[-1].end for own in places if own[-1].exit and "left" not in own[-1].events]
        )
        self._repaired: list[float] = []  # for each of those
        for time in self._losses:
            self._repaired.append(self.after(time))

    def after(self, time: float) -> float:
        first, left_s = bisect_left(self._losses, time), REPAIR_S
        earlier = sum(time < until for until in self._repaired[:first])
        for span in self._spans[bisect(self._spans, time, key=attrgetter("end")) :]:
            begin, lost = max(span.begin, time), max(1, earlier + bisect(self._losses, span.end) - first)
            if span.is_troubled:
                left_s = REPAIR_S
            elif not span.down or span.down + lost < self._copies <= span.members - span.down:
                if begin + left_s < span.end:
                    return begin + left_s
                left_s -= span.end - begin
        return inf


def _back_at(process: Process) -> float:
    """No repair waits for the start of a machine that has no copies. Any other is back once it has reported."""
    return process.begin if process.launch.disk == "empty" else min(process.begin + SETTLE_S, process.first("restart"))


def _spans(facts: Facts) -> list[_Span]:
    troubles = [(each.begin, each.end) for each in facts.conditions.all if not REPAIRABLE.admit(each.fault)]
    restarts = (pair for own in facts.machines.of_peer for pair in pairwise(own))
    downs = [(min(old.end, new.begin), _back_at(new)) for old, new in restarts]
    times = sorted({-inf, inf, *facts.epochs.moves, *(time for span in (*troubles, *downs) for time in span)})

    def under_way(spans: list[tuple[float, float]]) -> list[int]:
        begun, ended = Counter(begin for begin, _ in spans), Counter(end for _, end in spans)
        return list(accumulate(begun[time] - ended[time] for time in times[:-1]))

    return [
        _Span(begin, end, bool(faults), down, len(facts.epochs.at(begin).staying))
        for (begin, end), faults, down in zip(pairwise(times), under_way(troubles), under_way(downs), strict=True)
    ]


_known: WeakKeyDictionary[Facts, _Repairs] = WeakKeyDictionary()


def repaired(facts: Facts, time: float) -> float:
    """When whatever lacked a copy at this time must have got it."""
    if facts not in _known:
        _known[facts] = _Repairs(facts)
    return _known[facts].after(time)
