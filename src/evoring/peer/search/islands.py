"""The search policy: where the next child is bred, from whom, who stays, and when an island starts again.

It is synchronous and sends nothing, so `studies/policy` runs this very code.

Every island is a steady-state population. A peer's first island is *open*: it takes in migrants. It breeds from
its few best, and from more of them the longer it has stalled.
The others are *sheltered*. Each raises a lineage of its own from random structures, and is restarted once it is too
slow to catch up. They get more of the children the longer the open island has stalled.

Peers with adjacent ids form groups of 8 to 16 cores. A third of these are open, and together follow the ring's best
line. Each of the others is sheltered: a small ring whose leaders go out, and which takes in none from the open ones.

While the ring's best score rises, most children are bred from the wide island instead (`wide.py`), and their results
enter the open island. Its line would crowd out all others there. So the second island is then the *local* one: it does
for the sheltered islands and the groups all that is said of the open one above, and takes in no result of that line.

Whatever leaves an island or fails to enter it is offered to the local one, and then to the open one. So a result is
either on an island or outdone by a whole population. An id is on one island at most, so a migrant that arrives twice
is held once.

A member is only for breeding, unless it is *listable*: this state made it, or the ring has listed it. Any other may
have left its finder before its repeat, and only the finder learns that it was a fluke (see `records`).
"""

import bisect
import heapq
import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from random import Random

from msgspec.structs import replace

from evoring.model.record import Record
from evoring.model.search import FOUNDERS, IslandSettings
from evoring.peer.island_replication.manifest import EMPTY_SLOT, IslandStats
from evoring.peer.orders import Parents
from evoring.peer.search.merit import INFEASIBLE, merit_of
from evoring.peer.search.wide import WideIsland

OPEN = 0
WIDE = -1  # as the island of a child
WIDE_BYTES = 100_000  # of a result. With larger ones there is no wide island
OPEN_SHARE = 0.1  # of the children that are not of the wide island, if another is the local one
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
RECENT_POPULATIONS = 4
TURNOVER_WINDOW = 20_000  # results
_NOBODY = Record(b"", 0.0, 0, b"")


class Island:
    def __init__(self, stats: IslandStats) -> None:
        self.stats = stats
        self.ranking: list[tuple[float, int]] = []  # score, slot; worst first
        self.lineages: set[str] = set()  # of all that have entered
        self.entered = 0.0  # members, of which the earlier ones fade as `Islands._results` does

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
        self.listable: set[bytes] = set()  # refs; `State.snapshot` drops those of former members
        self.awaits_a_repeat: Callable[[bytes], bool] = lambda id: False  # `records` then notes it once it has passed
        self.success_share: float | None = None  # of recent children: those that beat their better parent
        self.every_result_counts = False  # for the next child, as `bulletin.py` judges
        self.wide: WideIsland | None = None
        self._has_large_results = False
        self._sign = sign
        self._rng = rng
        self._least_best = -math.inf
        self._children = 0
        self._turn = 0
        self._results = 0.0  # lately
        self._best_scores: dict[str, float] = {}  # of the `bests`
        self._draw_in = self._draw_gap = DRAW_AGAIN
        self.configure(settings)

    def configure(self, settings: IslandSettings) -> None:
        """Each island keeps the best that fit, and the open one gets the members of those that are no more."""
        self._settings = settings
        self._founders = min(settings.founders or FOUNDERS, settings.population)
        is_wide = settings.wide and settings.parents == 2 and not self._has_large_results
        self.wide = (self.wide or WideIsland()) if is_wide else None
        self.local = OPEN + (is_wide and settings.count > 1)
        if (settings.count, settings.population) == (self.count, self.population):
            return
        before = [(self._islands[island].stats, self.members(island)) for island in range(self.count)]
        self.count, self.population = settings.count, settings.population
        self.slots: list[bytes] = [EMPTY_SLOT] * (self.count * self.population)  # refs, island after island
        self.records: dict[bytes, Record] = {}  # by ref
        self._members: list[Record] = [_NOBODY] * len(self.slots)  # by slot
        self._own_scores = [-math.inf] * self.population  # a heap of the best that this process has made
        self._lineages: dict[bytes, str] = {}  # of the members, by id
        self._recent_lineages: dict[bytes, str] = {}  # also of former members, which children under way have as parents
        self._islands: list[Island] = [
            Island(IslandStats(self._founders if at else self.population)) for at in range(self.count)
        ]
        self.is_starting = True
        for island, (stats, members) in enumerate(before):
            self.resume(island, stats, members)

    def __contains__(self, id: bytes) -> bool:
        return id in self._lineages

    def among(self, ids: Iterable[bytes]) -> set[bytes]:
        return set(filter(self._lineages.__contains__, ids))

    def size(self, island: int) -> int:
        return len(self._islands[max(island, OPEN)].ranking)

    def members(self, island: int) -> list[Record]:
        """Best first."""
        return [self.records[self.slots[slot]] for _, slot in reversed(self._islands[island].ranking)]

    def heads(self) -> list[Record]:
        """The best of each island that has members."""
        return [self.records[self.slots[each.ranking[-1][1]]] for each in self._islands if each.ranking]

    @property
    def best_score(self) -> float:
        """Of the local island."""
        return self._islands[self.local].best_score

    @property
    def wide_share(self) -> float:
        """Of the next children. Islands that start full are filled first."""
        is_filling = self.is_starting and self._founders == self.population
        return self.wide.share if self.wide and not is_filling else 0.0

    @property
    def violating_merit(self) -> float:
        """Of the least violation on the islands that have nothing feasible. It is below every score."""
        return max((each.best_score for each in self._islands if each.best_score < INFEASIBLE), default=-math.inf)

    @property
    def island_stats(self) -> tuple[IslandStats, ...]:
        first, *others = [replace(each.stats, trend=None) for each in self._islands]
        return replace(first, trend=self.wide and replace(self.wide.trend)), *others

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
        each.stats.children, each.stats.trend = stats.children, None
        if self.wide and stats.trend:
            self.wide.trend = replace(stats.trend)

    def lacks_founders(self, island: int) -> bool:
        """What the wide island has heard of will do for the open one.

        A local one is filled, since it is there for breadth and begins only once the wide one has stalled.
        """
        if island <= OPEN and self.wide and len(self.wide.entries) >= self._founders < self.population:
            return False
        return self.size(island) < (self._islands[island].stats.size if island > OPEN else self._founders)

    def in_turn(self) -> Sequence[int]:
        """The islands that may get the next children. Those that start full are for breadth: all are filled first."""
        if self.is_starting:
            first = range(self.count if self._founders == self.population else 1)
            if lacking := list(filter(self.lacks_founders, first)):
                return lacking
            self.is_starting = False
        return range(WIDE if self.wide else OPEN, self.count)

    def next_islands(self, children: int) -> list[int]:
        """One for each child. Islands that start full take equal turns."""
        islands, random, count, local = self.in_turn(), self._rng.random, self.count, self.local
        if self.is_starting:
            return self._rng.choices(islands, k=children)
        wide = [WIDE for _ in range(children) if random() < share] if (share := self.wide_share) else []
        children -= len(wide)
        if self._founders == self.population or count == 1:
            self._turn += children
            return wide + [turn % count for turn in range(self._turn - children, self._turn)]
        stall, sheltered = self._islands[local].stats.children, range(local + 1, count)
        share = SHELTERED_SHARE * stall / (stall + STALLED) if sheltered else 0.0
        own = [sheltered[int(random() * len(sheltered))] if random() < share else local for _ in range(children)]
        return wide + ([OPEN if random() < OPEN_SHARE else each for each in own] if local else own)

    def parents(self, island: int, children: int) -> list[Parents]:
        """For each child two tournament winners, the better first; then as many of the best as the settings ask for."""
        if island == WIDE and self.wide and (entries := self.wide.entries):
            ranks = zip(self._winners(len(entries), children), self._winners(len(entries), children), strict=True)
            return [(entries[min(each) - 1].record, entries[max(each) - 1].record) for each in ranks]
        each, members = self._islands[max(island, OPEN)], self._members
        ranking = each.ranking
        winners = zip(
            self._winners(self._breeds_from(each), children), self._winners(len(ranking), children), strict=True
        )
        pairs: list[Parents] = [
            (members[ranking[-one][1]], members[ranking[-other][1]])
            if one < other
            else (members[ranking[-other][1]], members[ranking[-one][1]])
            for one, other in winners
        ]
        best = tuple([members[slot] for _, slot in ranking[: 1 - self._settings.parents : -1]])
        return [pair + best for pair in pairs] if best else pairs

    def turnover(self) -> float:
        """In how many results the quickest island has lately replaced as many members as it breeds from."""
        return self._results * min([self._breeds_from(each) / (each.entered + 1) for each in self._islands])

    def bars(self) -> tuple[float, ...]:
        """The score that it takes to enter each island."""
        return tuple([each.bar for each in self._islands])

    def bars_for(
        self, islands: Sequence[int], parents: Sequence[Parents], saved_bars: Sequence[float], floor: float
    ) -> list[float]:
        """For each child: with a lower score it would enter no island, lead no lineage and be under the floor.

        That must also hold after a crash, which takes away the migrants that came since the islands were saved.
        The spool brings back this peer's own results, so a whole population of those may outdo it instead.
        """
        if len(saved_bars) != self.count:
            return [-math.inf] * len(islands)
        to_enter = [
            min(bar, max(saved, self._own_scores[0])) for bar, saved in zip(self.bars(), saved_bars, strict=True)
        ]
        chains = {at: (OPEN, self.local, at % self.count) if at > OPEN else (OPEN,) for at in set(islands)}
        by_island = {island: min(floor, *map(to_enter.__getitem__, chain)) for island, chain in chains.items()}
        to_lead = [self._best_scores.get(lineage, self._least_best) for lineage in self._lineages_of(parents)]  # type: ignore[arg-type]
        bars = zip(map(by_island.__getitem__, islands), to_lead, strict=True)
        return [one if one < other else other for one, other in bars]

    def add_results(
        self, islands: Sequence[int], parents: Sequence[Parents], fitness: Sequence[float], kept: Mapping[int, Record]
    ) -> None:
        """Of several children, in columns. All that are not in `kept`, by their place, are losers."""
        sign = self._sign
        gains = [(each - pair[0].fitness) * sign for each, pair in zip(fitness, parents, strict=True) if pair]
        if beats := [each > 0 for each in gains]:
            self._children += len(beats)
            older = max(self._children - len(beats), 0) / self._children
            older = older if self._children <= SUCCESS_WINDOW else (1 - 1 / SUCCESS_WINDOW) ** len(beats)
            self.success_share = older * (self.success_share or 0.0) + (1 - older) * sum(beats) / len(beats)
        if self.wide:
            self.wide.note_children(gains[:SUCCESS_WINDOW])
        if max(islands) > (local := self.local):
            # A child whose island has been restarted since must not take the new lineage's place.
            all_islands, count = self._islands, self.count
            islands = [
                at
                if at <= local or (at < count and (lineage is None or lineage in all_islands[at].lineages))
                else local
                for at, lineage in zip(islands, self._lineages_of(parents), strict=True)
            ]
        self._results += len(islands)
        if self._results > TURNOVER_WINDOW:
            self._results /= 2
            for each in self._islands:
                each.entered /= 2
        attempts = Counter(islands)
        for place, record in kept.items():
            if record.fitness * sign > self._best_scores.get(lineage := record.lineage, -math.inf):
                self.note_best(record, lineage)
            self.hear_of(record, is_known=False)
            if self.add(max(islands[place], OPEN), record, lineage):
                heapq.heappushpop(self._own_scores, merit_of(record, sign))
                self.listable.add(record.ref)
        for island, children in attempts.items():
            self.note_attempts(island, children)

    def add_result(self, island: int, record: Record, parents: Parents) -> None:
        self.add_results([island], [parents], [record.fitness], {0: record})

    def note_attempts(self, island: int, children: int = 1) -> None:
        """So many were spent on it, or bred in vain."""
        each = self._islands[island := max(island, OPEN) % self.count]
        each.stats.children += children
        if island > self.local and each.stats.children >= each.stats.review_at:
            self._review(island)

    def hear_of(self, record: Record, is_known: bool = True) -> None:
        """Offers it to the wide island. `is_known` says that the other peers need no push."""
        if self.wide and (len(record.body) > WIDE_BYTES or record.bundle):
            self._has_large_results = True
            self.configure(self._settings)
        elif self.wide:
            self.wide.add(record, merit_of(record, self._sign), is_known)

    def add(self, island: int, record: Record, lineage: str | None = None) -> bool:
        """Its lineage may be given, which saves decoding it."""
        if record.id in self._lineages:
            return False
        self.hear_of(record)
        each, score, next_island = self._islands[island], self._merit(record), min(island - 1, self.local)
        ranking, displaced = each.ranking, None
        if island <= self.local:
            each.stats.size = self.population
            each.stats.children //= 2 if ranking and score > ranking[-1][0] else 1
        if len(ranking) < each.stats.size:
            slot = island * self.population + len(ranking)
        elif score >= ranking[0][0]:  # a tie enters, so that a population can drift across a plateau
            displaced = self._remove(slot := ranking.pop(0)[1])
        else:
            return island != OPEN and self.add(next_island, record, lineage)
        self._lineages[record.id] = lineage = record.lineage if lineage is None else lineage
        if len(self._recent_lineages) > RECENT_POPULATIONS * len(self.slots):
            self._recent_lineages = dict(self._lineages)
        self._recent_lineages[record.id] = lineage
        self.slots[slot] = ref = record.ref
        self.records[ref] = self._members[slot] = record
        bisect.insort(ranking, (score, slot))
        each.entered += 1
        if island:
            each.lineages.add(lineage)
            if displaced:
                self.add(next_island, *displaced)
        return True

    def inherit(self, island: int | None, record: Record, is_listable: bool = True) -> None:
        """From an old run."""
        if is_listable:
            self.listable.add(record.ref)
            self.note_best(record)
        self.put_back(island, record)

    def put_back(self, island: int | None, record: Record) -> None:
        """Its island grows to hold it."""
        if island and island < self.count and self.size(island) >= (stats := self._islands[island].stats).size:
            stats.size = min(stats.size + 1, self.population)
        self.add(island if island and island < self.count else OPEN, record)

    def add_migrant(self, record: Record) -> bool:
        return self.add(OPEN, record)

    def drop(self, record: Record) -> None:
        """Its weights are lost."""
        for island, each in enumerate(self._islands):
            if record in self.members(island):
                members, each.ranking = [self._remove(slot) for _, slot in reversed(each.ranking)], []
                for member, lineage in members:
                    if member != record:
                        self.add(island, member, lineage)
        if self.wide:
            self.wide.drop(record.ref)
        if self.bests.get(record.lineage) == record:
            del self.bests[record.lineage], self._best_scores[record.lineage]

    def sheltered_group(self, peer: int, cores: int, members: int) -> range | None:
        """The ids that this peer draws from, unless its group is open. A long stall adds the neighbouring groups."""
        size, reach = math.ceil(GROUP_CORES / cores), self._islands[self.local].stats.children >= MIX_AFTER
        if members <= OPEN_GROUPS * size or (group := peer // size) % IN_EVERY < OPEN_GROUPS:
            return None
        return range((group - reach) * size, (group + 1 + reach) * size)

    def is_time_to_draw(self, results: int = 1) -> bool:
        """Asked after every batch of results. Draws come at growing intervals while they bring nothing."""
        self._draw_in -= results
        if self._draw_in > 0 or not self._settings.draw_every:
            return False
        self._draw_in = self._draw_gap = min(2 * self._draw_gap or 1, self._settings.draw_every)
        return True

    def draw_again_soon(self) -> None:
        self._draw_in = self._draw_gap = min(DRAW_AGAIN, self._settings.draw_every)

    def note_best(self, record: Record, lineage: str | None = None) -> None:
        """The best of a lineage was made on some peer. So all peers together have those of the leading lineages."""
        score, scores = record.fitness * self._sign, self._best_scores
        if score <= self._least_best or merit_of(record, self._sign) != score or self.awaits_a_repeat(record.id):
            return
        if score > scores.get(lineage := record.lineage if lineage is None else lineage, -math.inf):
            self.bests[lineage], scores[lineage] = record, score
        if len(scores) > LINEAGES:
            del self.bests[worst := min(scores, key=scores.__getitem__)]
            self._least_best = scores.pop(worst)

    def _merit(self, record: Record) -> float:
        return merit_of(record, self._sign)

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
            self.add(self.local, *self._remove(slot))

    def _breeds_from(self, island: Island) -> int:
        """Among how many of its best members the first tournament is held."""
        if island not in self._islands[: self.local + 1]:
            return len(island.ranking)
        return min(len(island.ranking), self._founders + island.stats.children // STALL_PER_PARENT)

    def _remove(self, slot: int) -> tuple[Record, str]:
        """Gives the member and its lineage."""
        record = self.records.pop(self.slots[slot])
        self.slots[slot], self._members[slot] = EMPTY_SLOT, _NOBODY
        return record, self._lineages.pop(record.id)

    def _lineages_of(self, parents: Sequence[Parents]) -> list[str | None]:
        """Of each child, unless it founds one."""
        known = self._recent_lineages.get
        return [(known(pair[0].id) or pair[0].lineage) if pair else None for pair in parents]

    def _winners(self, among: int, count: int) -> list[int]:
        """Ranks, from 1. The largest of k uniform draws is one draw to the power 1/k."""
        random, power = self._rng.random, 1 / self._settings.tournament
        return [among - int(among * random() ** power) or 1 for _ in range(count)]
