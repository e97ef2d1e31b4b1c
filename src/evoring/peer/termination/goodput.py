"""Where one peer's evaluator time has gone, in the whole run and lately. Its row has both, and the census adds them up.

A process counts on from the last row of the one before. That row is a moment older than the crash, so it is scaled to
the evaluations that the restored state has. What is then missing, or was under way, is lost.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from itertools import zip_longest

from evoring.model.views import WASTES, Waste
from evoring.peer.termination.rows import Row
from evoring.peer.timesheet import USES, Reading, Use
from evoring.peer.waiting import now

RECENT_S = 60.0
PER_SECOND = 100  # a row has whole numbers, which are short
WHOLE = 1000  # of its recent shares
OUTCOMES: tuple[Use, ...] = ("kept", "failed", "infeasible", "pruned")


class Goodput:
    def __init__(self) -> None:
        self.spent: tuple[int, ...] = ()  # these four are for the row
        self.evaluations = self.latest_ms = 0
        self.recent: tuple[int, ...] = ()
        self._earlier: Row | None = None
        self._own_s = dict.fromkeys(USES, 0.0)
        self._made = 0
        self._idle: Waste = "starting"
        self._past = deque([(now(), [0.0] * len(USES))])

    def note(self, reading: Reading, idle: Waste) -> None:
        """`idle` is why an evaluator has nothing to do just now, if one has not."""
        own_s, running_s = self._own_s, sum(reading.running_s)
        for use, seconds in reading.spent_s.items():
            own_s[use] += seconds
        busy_s = sum(reading.spent_s.values()) + running_s - own_s["running"]
        own_s[idle if self._idle == "waiting" else self._idle] += reading.available_s - busy_s
        own_s["running"], self._idle = running_s, idle
        if reading.evaluations:
            self._made += reading.evaluations
            mean_ms = 1000 * sum(reading.spent_s.get(use, 0.0) for use in OUTCOMES) / reading.evaluations
            self.latest_ms = round((mean_ms + (self.latest_ms or mean_ms)) / 2)
        self._past.append((now(), [*own_s.values()]))
        while self._past[1][0] <= now() - RECENT_S:
            self._past.popleft()
        lately = [after - before for before, after in zip(self._past[0][1], self._past[-1][1], strict=True)]
        self.recent = tuple([round(WHOLE * each / (sum(lately) or 1)) for each in lately])

    def count_on(self, earlier: Iterable[Row], restored: int) -> None:
        """From the rows of other sessions. `restored` is how many of their evaluations the state has."""
        last = self._earlier = max(filter(None, [self._earlier, *earlier]), key=lambda r: sum(r.spent), default=None)
        before: dict[Use, float] = dict(zip(USES, ending_as("lost", last.spent), strict=False)) if last else {}
        if last and (timed := sum(before.get(use, 0) for use in OUTCOMES)):
            each = last.latest_ms * PER_SECOND / 1000  # the mean of the whole run would have the cheap founders in it
            made, kept = (timed + each * (count - last.timed) for count in (last.evaluations, restored))
            kept = max(0.0, kept) if restored else 0.0
            before["lost"] += max(0.0, made - kept)
            before |= {use: before[use] * kept / timed for use in OUTCOMES}
        self.spent = tuple([round(before.get(use, 0) + PER_SECOND * each) for use, each in self._own_s.items()])
        self.evaluations = restored + self._made


def ending_as(use: Use, spent: Sequence[int]) -> list[int]:
    """With what is under way counted as that."""
    by_use = dict(zip_longest(USES, spent, fillvalue=0)) if spent else {}
    if by_use:
        running, by_use["running"] = by_use["running"], 0
        by_use[use] += running
    return [*by_use.values()]


def total(parts: Iterable[Sequence[int]]) -> tuple[int, ...]:
    return tuple(map(sum, zip_longest(*parts, fillvalue=0)))


def shares(spent: Sequence[int]) -> tuple[float | None, dict[Waste, float]]:
    """The goodput and the rest, which add up to 1. An evaluation that is under way counts as kept."""
    if not any(spent):
        return None, {}
    kept, running, *rest = spent
    parts = [max(0, each) for each in (kept + running, *rest)]
    goodput, *rest_shares = (each / sum(parts) for each in parts)
    return goodput, dict(zip(WASTES, rest_shares, strict=True))
