"""A peer that finds no new structure does not breed flat out."""

import asyncio
from types import SimpleNamespace

from evoring.peer.search.repeats import MANY, STUCK, Repeats
from evoring.peer.waiting import AutoResetEvent


def test_a_peer_that_gets_stuck_while_it_draws_for_its_empty_islands_rests():
    async def repeat():
        ctx, islands = SimpleNamespace(spawn=asyncio.create_task), SimpleNamespace(records={})
        repeats = Repeats(ctx, islands, None, AutoResetEvent())
        for count in range(1, STUCK + MANY):
            repeats.note_repeat(0, at_random=True)
            assert repeats.resting == (count >= STUCK)

    asyncio.run(repeat())
