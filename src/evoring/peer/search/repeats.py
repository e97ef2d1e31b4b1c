"""What a peer does when the structures that it breeds have all been tried.

That need not mean that the search space has run out. `random` may give a single minimal structure, which another peer
is evaluating, or these islands may have converged while others have not. So a peer that is *stuck* draws from the
archive and tries again now and then. Only `Termination` sees whether every peer is stuck.
"""

import asyncio

from evoring.peer.context import Context
from evoring.peer.search.islands import Islands
from evoring.peer.search.migration import Migration
from evoring.peer.waiting import AutoResetEvent

MANY = 100
STUCK = 2000
REST_S = 1.0


class Repeats:
    def __init__(self, ctx: Context, islands: Islands, migration: Migration, wake: AutoResetEvent) -> None:
        self.resting = False
        self._ctx = ctx
        self._islands = islands
        self._migration = migration
        self._wake = wake
        self._in_a_row = 0
        self._random_in_a_row = 0

    @property
    def stuck(self) -> bool:
        return self._in_a_row >= (STUCK if self._islands.records else MANY)

    def parents_from(self, island: int) -> int | None:
        """The island to take the parents of this island's next child from, or None for a random structure."""
        islands, rng = self._islands, self._ctx.rng
        is_filling = islands.lacks_founders(island) and self._random_in_a_row < MANY
        if is_filling or not islands.records or (self._in_a_row >= MANY and rng.random() < 0.5):
            return None
        return island if islands.size(island) else max(range(islands.count), key=islands.size)

    def note_new(self, at_random: bool) -> None:
        self._in_a_row = 0
        if at_random:
            self._random_in_a_row = 0

    def note_repeat(self, island: int, at_random: bool) -> None:
        if not at_random:
            self._islands.note_attempt(island)
        self._in_a_row += 1
        self._random_in_a_row += at_random
        if self.stuck and self._in_a_row % MANY == 0 and not self.resting:
            self.resting = True
            self._ctx.spawn(self._rest())

    async def _rest(self) -> None:
        await asyncio.sleep(REST_S)
        await self._migration.unstick()
        self.resting = False
        self._wake.set()
