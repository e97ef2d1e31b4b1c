"""The search policy for several objectives or niches: a peer pools all results on one island, of *elites*.

An elite is a member that no other dominates, or the best that this process has seen of its cell. Their variety does the
job of the sheltered islands. If there are more cells than places, those that were improved or drawn last stay.

Merits depend on the other members. A newcomer gets its own from the last ranking, which is made again whenever a small
share of the members has changed. See journal/breeding-from-fronts.md.
"""

import bisect
import itertools
import math
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from evoring.model.record import Record, Traits
from evoring.model.search import IslandSettings, ProblemSettings
from evoring.peer.search.islands import OPEN, Island, Islands
from evoring.peer.search.merit import INFEASIBLE, Levels, Point, merit_of

LEAST_PARENTS = 8
RANKINGS = 16  # for each turnover of the members
OUTDONE = -1e15  # a merit below every level
RECENT_SHARE = 0.4  # of a front's places, if `breed` gets the whole island: a model must see where it was wrong


class PooledIslands(Islands):
    def __init__(self, settings: IslandSettings, problem: ProblemSettings, rng: Random) -> None:
        self._signs, self._has_niches = problem.signs, bool(problem.niches)
        self._levels = Levels([])
        self._cells: dict[tuple[int, ...], float] = {}  # the best score of each
        self._arrivals = itertools.count(1)
        self._feasible: dict[bytes, tuple[Point, tuple[int, ...], float, int]] = {}  # by ref: see `_standing`
        self._unranked = 0
        super().__init__(settings, problem.sign, rng)

    def configure(self, settings: IslandSettings) -> None:
        super().configure(replace(settings, count=1, tournament=1, wide=False))

    def add(self, island: int, record: Record, lineage: str | None = None) -> bool:
        if not super().add(OPEN, record, lineage):
            if record.ref not in self.records:
                self._feasible.pop(record.ref, None)
            return False
        self._unranked += 1
        if self._unranked * RANKINGS >= self.size(OPEN):
            self._rank()
        return True

    def elites(self) -> Sequence[Record]:
        return self.members(OPEN)[: self._elite_count()]

    def sheltered_group(self, peer: int, cores: int, members: int) -> range | None:
        return None

    def _merit(self, record: Record) -> float:
        traits, score = record.traits or Traits(), record.fitness * self._sign
        if traits.violation:
            return merit_of(record, self._sign)
        if traits.niche:
            self._cells[traits.niche] = max(score, self._cells.get(traits.niche, -math.inf))
        point = tuple([value * sign for value, sign in zip(traits.objectives, self._signs, strict=False)])
        self._feasible[record.ref] = place = point, traits.niche, score, next(self._arrivals)
        return self._standing(*place)

    def _standing(self, point: Point, cell: tuple[int, ...], score: float, arrival: int) -> float:
        """Elites have 0 or more. One that is outdone in its cell takes only a free place."""
        merit = self._levels.merit(point) if point else OUTDONE - arrival
        return max(merit, 1 - 1 / math.log(arrival + 2)) if cell and score == self._cells[cell] else merit

    def _rank(self) -> None:
        ranking, places = self._islands[OPEN].ranking, self._feasible
        self._levels, self._unranked = Levels([place[0] for place in places.values() if place[0]]), 0
        seen: set[object] = set()
        for at, (merit, slot) in reversed(list(enumerate(ranking))):
            if merit > INFEASIBLE:
                place = places[self.slots[slot]]
                ranking[at] = self._standing(*place) - (place[:3] in seen), slot  # equals would crowd out the rest
                seen.add(place[:3])
        ranking.sort()
        if self._settings.parents > self.population and not self._has_niches:
            for at in range(len(ranking) - math.ceil(self.population * (1 - RECENT_SHARE))):
                merit, slot = ranking[at]
                if merit > INFEASIBLE:
                    ranking[at] = OUTDONE + places[self.slots[slot]][-1], slot
            ranking.sort()

    def _remove(self, slot: int) -> tuple[Record, str]:
        self._feasible.pop(self.slots[slot], None)
        return super()._remove(slot)

    def _elite_count(self) -> int:
        ranking = self._islands[OPEN].ranking
        return len(ranking) - bisect.bisect_left(ranking, (0.0,))

    def _breeds_from(self, island: Island) -> int:
        return min(len(island.ranking), max(self._elite_count(), LEAST_PARENTS))

    def _winners(self, among: int, count: int) -> list[int]:
        return super()._winners(self._breeds_from(self._islands[OPEN]), count)


def islands_for(settings: IslandSettings, problem: ProblemSettings, rng: Random) -> Islands:
    if len(problem.objectives) > 1 or problem.niches:
        return PooledIslands(settings, problem, rng)
    return Islands(settings, problem.sign, rng)
