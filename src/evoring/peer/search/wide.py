"""A peer's replica of the *wide* island, which spans the ring. See journal/wide-island.md.

It is the best few of all the results that this peer has made or heard of, so replicas agree whatever the order of
their news. It is a cache: a peer saves its own results on its open island, and nothing is listed from here.

Breeding from so few is the quickest way up one hill, and a poor way to find another. So the wide island gets the
children only while it has *momentum*: recent gains of the best score, in units of what a failed child usually loses.
No scale of fitness or time is assumed, since a gain fades with the share of the run that has passed since.

With noise the best few are soon only the luckiest, and nothing beats them. So they are forgotten after a few dozen
children. The best score then says little of the island's progress, and it always keeps half of the children.
"""

import bisect
import math
from collections.abc import Iterable
from dataclasses import dataclass

from evoring.model.record import Record
from evoring.peer.island_replication.manifest import Trend
from evoring.peer.search.merit import INFEASIBLE

SIZE = 16
HALF_SHARE_AT = 0.15  # momentum
NOISY_SHARE = 0.5  # at least
FADING = 5  # a gain counts for (the run's age then / its age now) to this power
MEDIAN_STEP = 1.1
GAINS_AVERAGED = 8
RANKS_PER_LEAD = 8  # for a lead of one usual gain


@dataclass(slots=True)
class Entry:
    merit: float
    record: Record
    is_known: bool  # to the other peers
    life_left: float = 1.0  # as a share; only a noisy run's entries use it up


class WideIsland:
    def __init__(self) -> None:
        self.entries: list[Entry] = []  # best first
        self.trend = Trend()
        self.is_noisy = False
        self._gain = 0.0  # the mean, of this peer's children that beat their better parent

    @property
    def share(self) -> float:
        """Of this peer's children."""
        odds = (self.trend.momentum / HALF_SHARE_AT) ** 2
        return max(odds / (1 + odds), NOISY_SHARE * self.is_noisy)

    def add(self, record: Record, merit: float, is_known: bool = True) -> None:
        """A tie goes ahead, so that the island can drift across a plateau."""
        entries, trend = self.entries, self.trend
        if (len(entries) >= SIZE and merit < entries[-1].merit) or any(each.record.id == record.id for each in entries):
            return
        entries.insert(
            bisect.bisect_left(entries, -merit, key=lambda each: -each.merit), Entry(merit, record, is_known)
        )
        del entries[SIZE:]
        if trend.best is not None and merit > trend.best:
            trend.momentum += min(1.0, (merit - trend.best) / trend.loss) if trend.loss else bool(trend.momentum)
        if trend.best is None or merit > trend.best:
            trend.best = merit

    def drop(self, ref: bytes) -> None:
        if len(entries := [each for each in self.entries if each.record.ref != ref]) < len(self.entries):
            self.entries, self.trend.best = entries, entries[0].merit if entries else None

    def note_children(self, gains: Iterable[float]) -> None:
        """By how much each beat its better parent."""
        trend = self.trend
        for gain in gains:
            if gain > 0:
                self._gain += (gain - self._gain) / (GAINS_AVERAGED if self._gain else 1)
            elif gain < 0:
                trend.loss = trend.loss * (MEDIAN_STEP if -gain > trend.loss else 1 / MEDIAN_STEP) or -gain

    def grow_older(self, factor: float) -> None:
        """The run has become so many times as old. Nothing fades before the first result."""
        if self.entries:
            self.trend.momentum /= factor**FADING

    def forget(self, share_of_a_life: float) -> None:
        for each in self.entries:
            each.life_left -= share_of_a_life
        self.entries = [each for each in self.entries if each.life_left > 0] or self.entries[:1]

    def news(self) -> tuple[float, Entry | None]:
        """The best entry that the others lack, after its rank. A lead over all others is a rank below 0."""
        entries = self.entries
        if (entry := next((each for each in entries if not each.is_known), None)) is None:
            return math.inf, None
        rank: float = sum(each.merit >= entry.merit for each in entries) - 1
        if not rank and self._gain and len(entries) > 1 and entries[1].merit > INFEASIBLE:
            rank = -min(SIZE, RANKS_PER_LEAD * (entry.merit - entries[1].merit) / self._gain)
        return rank, entry

    @property
    def best_merit(self) -> float:
        return self.entries[0].merit if self.entries else -math.inf
