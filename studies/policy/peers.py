"""The peers' own policy, called as `search/breeder.py` and `search/migration.py` call it."""

from random import Random
from typing import Any

from evoring.model.search import IslandSettings
from evoring.peer.search.islands import Islands
from studies.policy.model import Ring


class Today(Islands):
    def __init__(self, rng: Random, **settings: Any) -> None:
        super().__init__(IslandSettings(**settings), 1.0, rng)

    def plan(self) -> tuple[int, tuple[Any, ...]]:
        island = self.next_island()
        return island, () if self.lacks_founders(island) else self.parents(island)

    def migrate(self, ring: Ring) -> None:
        if self.is_time_to_draw() and (shelf := ring.rng.choice(ring.shelves)):
            best: Any = shelf[-1][2]
            if best.fitness > self.best_score and self.add_migrant(best):
                self.draw_again_soon()
