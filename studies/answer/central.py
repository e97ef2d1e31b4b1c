"""Models of central methods, which have no delay and never fail. Like the ring, none pays for a repeat."""

import heapq
import math
from bisect import insort
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from studies.answer.race import Race

TRIES = 20  # at a new child

Member = tuple[float, int, Any]  # its score, a tie-breaker by which the later is better, and its structure


class Coordinator:
    def __init__(self, race: Race) -> None:
        self._race, self._known = race, set[int]()
        self._best = math.inf, math.inf  # the score, and the true loss

    def child(self, pick: Callable[[], Member] | None) -> Any:
        """A random structure if there is nobody to pick."""
        race = self._race
        for _ in range(TRIES):
            if pick:
                first, second = sorted((pick(), pick()), key=lambda each: each[:2])
            child = race.problem.breed(first[2], second[2], race.rng) if pick else race.problem.random(race.rng)
            if (key := hash(repr(child))) not in self._known:
                break
        self._known.add(key)
        return child

    def duration_s(self) -> float:
        return self._race.cost_s() + self._race.conditions.breed_s

    def evaluate(self, structure: Any, at_s: float) -> Member:
        score = self._race.score(loss := self._race.problem.loss(structure))
        self._best = min(self._best, (score, loss))
        self._race.answer(self._best[1], at_s)
        return score, -self._race.outcome.evaluations, structure

    def run(self, ask: Callable[[], Any], tell: Callable[[Member], None]) -> None:
        running = sorted((self.duration_s(), core, ask()) for core in range(self._race.cores))
        while True:
            now, core, structure = running[0]
            tell(self.evaluate(structure, now))
            heapq.heapreplace(running, (now + self.duration_s(), core, ask()))


def steady(race: Race, size: int = 8, tournament: int = 8) -> None:
    """A steady-state GA."""
    members, coordinator = list[Member](), Coordinator(race)

    def pick() -> Member:
        return members[int(size * (1 - race.rng.random() ** (1 / tournament))) % size]

    def tell(member: Member) -> None:
        insort(members, member)
        del members[size:]

    coordinator.run(lambda: coordinator.child(pick if len(members) == size else None), tell)


def aging(race: Race, size: int = 128, tournament: int = 32) -> None:
    """Regularized evolution, in which the oldest member dies."""
    members, coordinator = deque[Member](maxlen=size), Coordinator(race)

    def pick() -> Member:
        return min(race.rng.choices(members, k=tournament))

    coordinator.run(lambda: coordinator.child(pick if len(members) == size else None), members.append)


def islands(race: Race, size: int = 8) -> None:
    """Synchronous islands of 8 cores on a ring. Each sends its best to the next in every generation."""
    coordinator, now, populations = Coordinator(race), 0.0, [list[Member]() for _ in range(race.cores // 8)]

    def child_of(members: Sequence[Member]) -> Any:
        return coordinator.child((lambda: min(race.rng.choices(members, k=4))) if members else None)

    while True:
        ends = sorted((now + coordinator.duration_s(), at // 8) for at in range(8 * len(populations)))
        pools = [[*members, *populations[at - 1][:1]] for at, members in enumerate(populations)]
        for now, at in ends:
            pools[at].append(coordinator.evaluate(child_of(populations[at]), now))
        populations = [sorted({each[1]: each for each in pool}.values())[:size] for pool in pools]
