"""What a peer does when the structures that it breeds have all been tried.

That need not mean that the search space has run out. `random` may give a single minimal structure, which another peer
is evaluating, or these islands may have converged while others have not. So a peer that is *stuck* draws from the
archive and tries again now and then. Only `Termination` sees whether every peer is stuck.

A draw that raises `Infeasible` says far less than a repeat does, since an endless space may have few feasible points.
A peer with empty islands that keeps drawing what is being evaluated rests too, since it waits for a first result.
"""

import asyncio
from collections import Counter
from collections.abc import Sequence

from evoring.peer.context import Context
from evoring.peer.search.child import Child
from evoring.peer.search.islands import Islands
from evoring.peer.search.migration import Migration
from evoring.peer.waiting import AutoResetEvent

MANY = 100
STUCK = 2000
INFEASIBLE_PER_REPEAT = 25
REST_S = 1.0


class Repeats:
    def __init__(self, ctx: Context, islands: Islands, migration: Migration, wake: AutoResetEvent) -> None:
        self.resting = False
        self._ctx = ctx
        self._islands = islands
        self._migration = migration
        self._wake = wake
        self._in_a_row = 0
        self._infeasible = 0  # of those
        self._in_progress = 0  # of the latest MANY
        self._random_in_a_row = 0
        self._drawing = False

    @property
    def stuck(self) -> bool:
        return self._in_a_row - self._infeasible + self._infeasible // INFEASIBLE_PER_REPEAT >= STUCK

    @property
    def dryness(self) -> int:
        """0 if it finds new structures, 1 if it has not lately, and 2 if it is stuck."""
        return (self._in_a_row >= MANY) + self.stuck

    def parents_from(self, island: int) -> int | None:
        """The island to take the parents of this island's next children from, or None for random structures."""
        islands = self._islands
        if not islands.records or (islands.lacks_founders(island) and self._random_in_a_row < MANY):
            return None
        return island if islands.size(island) else max(range(islands.count), key=islands.size)

    def with_parents(self, children: int) -> int:
        """After many repeats, a coin decides for each child whether it is a random structure after all."""
        return children if self._in_a_row < MANY else self._ctx.rng.getrandbits(children).bit_count()

    def note_new(self, at_random: bool) -> None:
        self._in_a_row = self._infeasible = self._in_progress = 0
        if at_random:
            self._random_in_a_row = 0

    def note_repeats_among_new(self, repeats: Sequence[Child]) -> None:
        """Those of a large batch that had mostly new children. However many they are, they were not in a row."""
        for island, count in Counter([child.island for child in repeats if child.parents]).items():
            self._islands.note_attempts(island, count)

    def note_repeat(
        self, island: int, at_random: bool, is_infeasible: bool = False, is_in_progress: bool = False
    ) -> None:
        if not at_random:
            self._islands.note_attempts(island)
        self._in_a_row += 1
        self._random_in_a_row += at_random
        self._infeasible += is_infeasible
        self._in_progress += is_in_progress
        if self._in_a_row % MANY:
            return
        is_waiting, self._in_progress = self._in_progress > MANY // 2, 0
        if self.stuck or not self._islands.records:
            self.resting |= self.stuck or is_waiting  # until the draw ends, also if it began earlier
            if not self._drawing:
                self._drawing = True
                self._ctx.spawn(self._draw())

    async def _draw(self) -> None:
        await asyncio.sleep(REST_S)
        await self._migration.unstick()
        self._drawing = self.resting = False
        self._wake.set()
