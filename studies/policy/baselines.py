"""What the policy is compared with: that of 0.2.0, and one plain population."""

import bisect
import itertools
from random import Random

from studies.policy.model import Member, Ring


def _fitness(member: Member) -> float:
    return member.fitness


class Before:
    """0.2.0. Islands fill from `random` and are never restarted, and the last quarter take in nobody."""

    def __init__(self, rng: Random, count: int = 4, population: int = 200, tournament: int = 8) -> None:
        self._rng = rng
        self._population = population
        self._power = 1 / tournament
        self._islands: list[list[Member]] = [[] for _ in range(count)]  # worst first
        self._open = self._islands[: count - count // 4]
        self._ids: set[int] = set()
        self._turns = itertools.cycle(range(count))
        self._evaluations = 0

    def plan(self) -> tuple[int, tuple[Member, ...]]:
        members = self._islands[island := next(self._turns)]
        if len(members) < self._population:
            return island, ()
        one, other = self._winner(members), self._winner(members)
        return island, (members[max(one, other)], members[min(one, other)])

    def add_result(self, island: int, member: Member, parents: object) -> bool:
        return self._add(self._islands[island], member)

    def add_migrant(self, member: Member) -> bool:
        return self._add(min(self._rng.sample(self._open, len(self._open)), key=len), member)

    def is_sheltered(self, ring: Ring, me: int) -> bool:
        return False

    def migrate(self, ring: Ring, me: int) -> None:
        self._evaluations += 1
        if self._evaluations % 50:
            return
        if len(self._open) > 1:
            one, other = self._rng.sample(self._open, 2)
            leaving = one.pop(self._winner(one)), other.pop(self._winner(other))
            bisect.insort(other, leaving[0], key=_fitness)
            bisect.insort(one, leaving[1], key=_fitness)
        if shelf := self._rng.choice(ring.shelves):
            self.add_migrant(self._rng.choice(shelf)[2])

    def _add(self, members: list[Member], member: Member) -> bool:
        is_full = len(members) >= self._population
        if member.id in self._ids or (is_full and member.fitness < members[0].fitness):
            return False
        if is_full:
            self._ids.remove(members.pop(0).id)
        self._ids.add(member.id)
        bisect.insort(members, member, key=_fitness)
        return True

    def _winner(self, members: list[Member]) -> int:
        return min(len(members) - 1, int(len(members) * self._rng.random() ** self._power))


class Single(Before):
    """One steady-state population, for a ring of one whose children are never stale."""

    def __init__(self, rng: Random, population: int, tournament: int) -> None:
        super().__init__(rng, 1, population, tournament)

    def migrate(self, ring: Ring, me: int) -> None:
        pass
