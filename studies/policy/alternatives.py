"""Other policies that were weighed. Each differs from today's in one thing."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from studies.policy.baselines import Before
from studies.policy.model import Peer, Ring
from studies.policy.peers import Today

NEIGHBOURS = 2


class NoGroups(Today):
    def sheltered_group(self, peer: int, cores: int, members: int) -> None:
        pass


class NoRestarts(Today):
    def _review(self, island: int) -> None:
        pass


class EqualShares(Today):
    def next_islands(self, children: int) -> list[int]:
        return self._rng.choices(range(self.count), k=children)


class SteadyDraws(Today):
    def draw_again_soon(self) -> None:
        pass


class OwnStall(Today):
    """A migrant that is a new best does not shorten the stall."""

    def add_migrant(self, record: Any) -> bool:
        children = (stats := self._islands[0].stats).children
        entered = super().add_migrant(record)
        stats.children = children
        return entered


class LocalMigration(NoGroups):
    """Owners take nobody in, and a peer draws only from the open islands of its neighbours."""

    def __init__(self, rng: Random) -> None:
        super().__init__(rng)
        self._near: list[Any] = []

    def add_migrant(self, record: Any) -> bool:
        return False

    def migrate(self, ring: Ring, me: int) -> None:
        if not self._near:
            self._near = [ring.peers[(me + step) % len(ring.peers)] for step in range(-NEIGHBOURS, NEIGHBOURS + 1)]
        if self.is_time_to_draw() and (other := ring.rng.choice(self._near)).best_score > self.best_score:
            self.add(0, other.heads()[0])
            self.draw_again_soon()


POLICIES: dict[str, Callable[[Random], Peer]] = {
    "0.2.0": Before,
    "today": Today,
    "0.2.0, islands of 20": partial(Before, population=20),
    "no groups": NoGroups,
    "no restarts": NoRestarts,
    "no sheltered islands": partial(Today, count=1),
    "equal shares": EqualShares,
    "steady draws": SteadyDraws,
    "own stall": OwnStall,
    "local migration": LocalMigration,
}
