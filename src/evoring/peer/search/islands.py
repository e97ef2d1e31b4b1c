"""A peer's islands: steady-state populations in which a better newcomer replaces the worst member.

An id is on at most one of them, so a migrant that arrives twice is held once.

Sharing soon fills every island that takes part with the family that leads. So the last quarter of the islands are
*sheltered*: they take in nobody, and a family that starts slowly can mature there. Its results reach the others through
the archive, like any.
"""

import bisect
from random import Random

from evoring.model.record import Record
from evoring.model.search import IslandSettings
from evoring.peer.snapshots.manifest import EMPTY_SLOT


class Islands:
    def __init__(self, settings: IslandSettings, sign: float, rng: Random) -> None:
        self.count = self.population = 0
        self._sign = sign
        self._rng = rng
        self.configure(settings)

    def configure(self, settings: IslandSettings) -> None:
        """Islands that are no more are merged into the others, and each keeps the best that fit."""
        self._tournament = settings.tournament
        self._elite = settings.parents - 2
        if (settings.count, settings.population) == (self.count, self.population):
            return
        members = [(island, record) for island in range(self.count) for record in self.members(island)]
        self.count, self.population = settings.count, settings.population
        self.slots: list[bytes] = [EMPTY_SLOT] * (self.count * self.population)  # refs, island after island
        self.records: dict[bytes, Record] = {}  # by ref
        self._open = range(self.count - self.count // 4)
        self._ids: set[bytes] = set()
        self._rankings: list[list[tuple[float, int]]] = [[] for _ in range(self.count)]  # score, slot; worst first
        for island, record in members:
            self.add(island, record)

    def __contains__(self, id: bytes) -> bool:
        return id in self._ids

    def size(self, island: int) -> int:
        return len(self._rankings[island])

    def members(self, island: int) -> list[Record]:
        """Best first."""
        return [self.records[self.slots[slot]] for _, slot in reversed(self._rankings[island])]

    def add(self, island: int, record: Record) -> bool:
        island %= self.count  # there may have been more when it was bred or saved
        ranking, score = self._rankings[island], record.fitness * self._sign
        if record.id in self._ids:
            return False
        if len(ranking) < self.population:
            slot = island * self.population + len(ranking)
        elif score >= ranking[0][0]:  # a tie enters, so that a population can drift across a plateau
            _, slot = ranking.pop(0)
            self._ids.remove(self.records.pop(self.slots[slot]).id)
        else:
            return False
        self._ids.add(record.id)
        self.slots[slot] = ref = record.ref
        self.records[ref] = record
        bisect.insort(ranking, (score, slot))
        return True

    def has_room_for_migrants(self) -> bool:
        return any(self.size(island) < self.population for island in self._open)

    def add_migrant(self, record: Record) -> bool:
        first = self._rng.choice(self._open)
        return self.add(min(self._open, key=lambda i: (self.size(i), (i - first) % self.count)), record)

    def parents(self, island: int) -> tuple[Record, ...]:
        """Two tournament winners, the better first; then as many of the best as the settings ask for."""
        ranking = self._rankings[island]
        winners = [ranking[place] for place in sorted((self._winner(island), self._winner(island)), reverse=True)]
        return tuple([self.records[self.slots[slot]] for _, slot in winners + ranking[: -self._elite - 1 : -1]])

    def exchange(self) -> None:
        """Two open islands swap a tournament winner each."""
        settled = [island for island in self._open if self._rankings[island]]
        if len(settled) >= 2:
            one, other = self._rng.sample(settled, 2)
            score, slot = self._rankings[one].pop(self._winner(one))
            other_score, other_slot = self._rankings[other].pop(self._winner(other))
            self.slots[slot], self.slots[other_slot] = self.slots[other_slot], self.slots[slot]
            bisect.insort(self._rankings[one], (other_score, slot))
            bisect.insort(self._rankings[other], (score, other_slot))

    def _winner(self, island: int) -> int:
        # The largest of k uniform draws is one draw to the power 1/k.
        size = len(self._rankings[island])
        return min(size - 1, int(size * self._rng.random() ** (1 / self._tournament)))
