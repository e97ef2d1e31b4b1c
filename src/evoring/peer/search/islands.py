"""The search policy: where the next child is bred, from whom, who stays, and when an island starts again.

It is synchronous and sends nothing, so `studies/policy` runs this very code.

Every island is a steady-state population. A peer's first island is *open*: it takes in migrants. It breeds from
its few best, and from more of them the longer it has stalled.
The others are *sheltered*. Each raises a lineage of its own from random structures, and is restarted once it is too
slow to catch up. They get more of the children the longer the open island has stalled.

Peers with adjacent ids form groups of 8 to 16 cores. A third of these are open, and together follow the ring's best
line. Each of the others is sheltered: a small ring whose leaders go out, and which takes in none from the open ones.

Whatever leaves a sheltered island or fails to enter it is offered to the open one. So a result is either on an island
or outdone by a whole population. An id is on one island at most, so a migrant that arrives twice is held once.
"""

import bisect
import itertools
import math
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from evoring.model.record import Record
from evoring.model.search import FOUNDERS, IslandSettings
from evoring.peer.saved.manifest import EMPTY_SLOT, IslandStats

OPEN = 0
STALL_PER_PARENT = 10  # children
STALLED = 200  # children, after which the sheltered islands get half of their full share
SHELTERED_SHARE = 0.75
FIRST_REVIEW = 32  # children for each member
REVIEW_AGAIN = 1.5  # times the age
CATCH_UP_REVIEWS = 4
DRAW_AGAIN = 4  # children after a draw that brought a new best
GROUP_CORES = 8
OPEN_GROUPS, IN_EVERY = 2, 6
MIX_AFTER = 1000  # children of stall
LINEAGES = 16
SUCCESS_WINDOW = 200  # children


class Island:
    def __init__(self, stats: IslandStats) -> None:
        self.stats = stats
        self.ranking: list[tuple[float, int]] = []  # score, slot; worst first
        self.lineages: set[str] = set()  # of all that have entered

    @property
    def best_score(self) -> float:
        return self.ranking[-1][0] if self.ranking else -math.inf

    @property
    def bar(self) -> float:
        return self.ranking[0][0] if len(self.ranking) >= self.stats.size else -math.inf


class Islands:
    def __init__(self, settings: IslandSettings, sign: float, rng: Random) -> None:
        self.count = self.population = 0
        self.bests: dict[str, Record] = {}  # of this peer's own results, for its leading lineages
        self.success_share: float | None = None  # of recent children: those that beat their better parent
        self._sign = sign
        self._rng = rng
        self._least_best = -math.inf
        self._children = 0
        self._turns = itertools.count()
        self._draw_in = self._draw_gap = DRAW_AGAIN
        self.configure(settings)

    def configure(self, settings: IslandSettings) -> None:
        """Each island keeps the best that fit, and the open one gets the members of those that are no more."""
        self._settings = settings
        self._founders = min(settings.founders or FOUNDERS, settings.population)
        if (settings.count, settings.population) == (self.count, self.population):
            return
        before = [(self._islands[island].stats, self.members(island)) for island in range(self.count)]
        self.count, self.population = settings.count, settings.population
        self.slots: list[bytes] = [EMPTY_SLOT] * (self.count * self.population)  # refs, island after island
        self.records: dict[bytes, Record] = {}  # by ref
        self._ids: set[bytes] = set()
        self._islands: list[Island] = [
            Island(IslandStats(self._founders if at else self.population)) for at in range(self.count)
        ]
        self.is_starting = True
        for island, (stats, members) in enumerate(before):
            self.resume(island, stats, members)

    def __contains__(self, id: bytes) -> bool:
        return id in self._ids

    def size(self, island: int) -> int:
        return len(self._islands[island].ranking)

    def members(self, island: int) -> list[Record]:
        """Best first."""
        return [self.records[self.slots[slot]] for _, slot in reversed(self._islands[island].ranking)]

    def heads(self) -> list[Record]:
        """The best of each island that has members."""
        return [self.records[self.slots[each.ranking[-1][1]]] for each in self._islands if each.ranking]

    @property
    def best_score(self) -> float:
        """Of the open island."""
        return self._islands[OPEN].best_score

    @property
    def island_stats(self) -> tuple[IslandStats, ...]:
        return tuple([replace(each.stats) for each in self._islands])

    def resume(self, island: int, stats: IslandStats, members: list[Record]) -> None:
        """Takes in a saved island. Only an empty one can become it; otherwise the members are migrants."""
        if island >= self.count or self.size(island):
            for record in members:
                self.add(OPEN, record)
            return
        self._islands[island] = each = Island(replace(stats, size=min(stats.size, self.population)))
        self._islands[OPEN].stats.size = self.population
        for record in members:
            self.add(island, record)
        each.stats.children = stats.children

    def lacks_founders(self, island: int) -> bool:
        each = self._islands[island]
        return len(each.ranking) < (each.stats.size if island else self._founders)

    def next_island(self) -> int:
        """Islands that start full are for breadth: all are filled first, and they then take equal turns."""
        are_full = self._founders == self.population
        if self.is_starting:
            if lacking := list(filter(self.lacks_founders, range(self.count if are_full else 1))):
                return self._rng.choice(lacking)
            self.is_starting = False
        if are_full:
            return next(self._turns) % self.count
        stall = self._islands[OPEN].stats.children
        if self.count > 1 and self._rng.random() * (stall + STALLED) < SHELTERED_SHARE * stall:
            return self._rng.randrange(1, self.count)
        return OPEN

    def parents(self, island: int) -> tuple[Record, ...]:
        """Two tournament winners, the better first; then as many of the best as the settings ask for."""
        each, settings, records, slots = self._islands[island], self._settings, self.records, self.slots
        ranking = each.ranking
        among = len(ranking) if island else min(len(ranking), self._founders + each.stats.children // STALL_PER_PARENT)
        one, other = ranking[-self._winner(among)], ranking[-self._winner(len(ranking))]
        winners = [one, other] if one > other else [other, one]
        return tuple([records[slots[slot]] for _, slot in winners + ranking[: 1 - settings.parents : -1]])

    def bars(self) -> tuple[float, ...]:
        """The score that it takes to enter each island."""
        return tuple([each.bar for each in self._islands])

    def bar(self, island: int, parents: Sequence[Record], saved_bars: Sequence[float]) -> float:
        """A child with a lower score would enter no island and lead no lineage.

        That must also hold after a crash, which takes away the migrants that came since the islands were saved.
        """
        if len(saved_bars) != self.count:
            return -math.inf
        known = self.bests.get(parents[0].lineage) if parents else None
        bar = known.fitness * self._sign if known else self._least_best
        for each in (OPEN, island % self.count):
            bar = min(bar, self._islands[each].bar, saved_bars[each])
        return bar

    def add_result(self, island: int, record: Record, parents: Sequence[Record], is_loser: bool = False) -> bool:
        """A child whose island has been restarted since must not take the new lineage's place."""
        if parents:
            self._children += 1
            success, share = (record.fitness - parents[0].fitness) * self._sign > 0, self.success_share or 0.0
            self.success_share = share + (success - share) / min(self._children, SUCCESS_WINDOW)
        if island >= self.count or (island and parents and record.lineage not in self._islands[island].lineages):
            island = OPEN
        if not is_loser:
            self.note_best(record)
        entered = not is_loser and self.add(island, record)
        self.note_attempt(island)
        return entered

    def note_attempt(self, island: int) -> None:
        """A child was spent on it, or bred in vain."""
        each = self._islands[island % self.count]
        each.stats.children += 1
        if each is not self._islands[OPEN] and each.stats.children >= each.stats.review_at:
            self._review(island % self.count)

    def add(self, island: int, record: Record) -> bool:
        if record.id in self._ids:
            return False
        each, score = self._islands[island], record.fitness * self._sign
        ranking, displaced = each.ranking, None
        if not island and ranking and score > ranking[-1][0]:
            each.stats.children //= 2
        if len(ranking) < each.stats.size:
            slot = island * self.population + len(ranking)
        elif score >= ranking[0][0]:  # a tie enters, so that a population can drift across a plateau
            displaced = self._remove(slot := ranking.pop(0)[1])
        else:
            return island != OPEN and self.add(OPEN, record)
        self._ids.add(record.id)
        self.slots[slot] = ref = record.ref
        self.records[ref] = record
        bisect.insort(ranking, (score, slot))
        if island:
            each.lineages.add(record.lineage)
            if displaced:
                self.add(OPEN, displaced)
        return True

    def inherit(self, island: int | None, record: Record) -> None:
        """From an old run. Its island grows to hold it."""
        self.note_best(record)
        if island and island < self.count and self.size(island) >= (stats := self._islands[island].stats).size:
            stats.size = min(stats.size + 1, self.population)
        self.add(island if island and island < self.count else OPEN, record)

    def add_migrant(self, record: Record) -> bool:
        return self.add(OPEN, record)

    def sheltered_group(self, peer: int, cores: int, members: int) -> range | None:
        """The ids that this peer draws from, unless its group is open. A long stall adds the neighbouring groups."""
        size, reach = math.ceil(GROUP_CORES / cores), self._islands[OPEN].stats.children >= MIX_AFTER
        if members <= OPEN_GROUPS * size or (group := peer // size) % IN_EVERY < OPEN_GROUPS:
            return None
        return range((group - reach) * size, (group + 1 + reach) * size)

    def is_time_to_draw(self) -> bool:
        """Asked after each child. Draws come at growing intervals while they bring nothing."""
        self._draw_in -= 1
        if self._draw_in > 0 or not self._settings.draw_every:
            return False
        self._draw_in = self._draw_gap = min(2 * self._draw_gap or 1, self._settings.draw_every)
        return True

    def draw_again_soon(self) -> None:
        self._draw_in = self._draw_gap = min(DRAW_AGAIN, self._settings.draw_every)

    def note_best(self, record: Record) -> None:
        """The best of a lineage was made on some peer. So all peers together have those of the leading lineages."""
        score, bests = record.fitness * self._sign, self.bests
        if score <= self._least_best:
            return
        if (known := bests.get(lineage := record.lineage)) is None or score > known.fitness * self._sign:
            bests[lineage] = record
        if len(bests) > min(LINEAGES, len(self.slots)):
            worst = min(bests, key=lambda each: bests[each].fitness * self._sign)
            self._least_best = bests.pop(worst).fitness * self._sign

    def _review(self, island: int) -> None:
        """Compares only differences of scores, so no scale of fitness is assumed."""
        each = self._islands[island]
        stats, lag = each.stats, self.best_score - each.best_score
        if stats.reviewed_score is None or 0 <= lag < CATCH_UP_REVIEWS * (each.best_score - stats.reviewed_score):
            if stats.review_at and each.ranking:
                stats.reviewed_score = each.best_score
            stats.review_at = max(FIRST_REVIEW * stats.size, int(REVIEW_AGAIN * stats.children))
            return
        # Each doubling of the size is half as likely, so that every size gets about the same time.
        size = min(self.population, int(self._founders / (1 - self._rng.random())))
        self._islands[island] = Island(IslandStats(size))
        for _, slot in reversed(each.ranking):
            self.add(OPEN, self._remove(slot))

    def _remove(self, slot: int) -> Record:
        record = self.records.pop(self.slots[slot])
        self.slots[slot] = EMPTY_SLOT
        self._ids.remove(record.id)
        return record

    def _winner(self, among: int) -> int:
        """A rank, from 1. The largest of k uniform draws is one draw to the power 1/k."""
        return max(1, among - int(among * self._rng.random() ** (1 / self._settings.tournament)))
