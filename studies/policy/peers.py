"""The peers' own policy, called as `search/breeder.py` and `search/migration.py` call it."""

from random import Random
from typing import Any

from evoring.model.search import IslandSettings
from evoring.peer.search.islands import OPEN, Islands
from studies.policy.model import Ring


class Today(Islands):
    def __init__(self, rng: Random, **settings: Any) -> None:
        super().__init__(IslandSettings(**settings, wide=False), 1.0, rng)

    def plan(self) -> tuple[int, tuple[Any, ...]]:
        (island,) = self.next_islands(1)
        return island, () if self.lacks_founders(island) else self.parents(island, 1)[0]

    def is_sheltered(self, ring: Ring, me: int) -> bool:
        return bool(self.sheltered_group(me, 1, len(ring.peers)))

    def migrate(self, ring: Ring, me: int) -> None:
        best: Any = self._draw(ring, me) if self.is_time_to_draw() else None
        if best and best.fitness > self.best_score and self.add_migrant(best):
            self.draw_again_soon()

    def _draw(self, ring: Ring, me: int) -> object:
        if not (group := self.sheltered_group(me, 1, len(ring.peers))):
            return (shelf := ring.rng.choice(ring.shelves)) and shelf[-1][2]
        at = ring.rng.randrange(group.start, min(group.stop, len(ring.peers)))
        other: Any = ring.peers[at]
        return other.is_sheltered(ring, at) and other.size(OPEN) and other.heads()[OPEN]
