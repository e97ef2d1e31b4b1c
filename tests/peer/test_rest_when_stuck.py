"""A peer that finds no new structure does not breed flat out."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from evoring.peer.search.repeats import MANY, STUCK, Repeats
from evoring.peer.waiting import AutoResetEvent
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch, without_repeats


def test_a_peer_that_gets_stuck_while_it_draws_for_its_empty_islands_rests():
    async def repeat():
        ctx, islands = SimpleNamespace(spawn=asyncio.create_task), SimpleNamespace(records={})
        repeats = Repeats(ctx, islands, None, AutoResetEvent())
        for count in range(1, STUCK + MANY):
            repeats.note_repeat(0, at_random=True)
            assert repeats.resting == (count >= STUCK)

    asyncio.run(repeat())


def test_peers_whose_first_evaluations_cover_the_space_wait_for_a_result(monkeypatch):
    without_repeats(monkeypatch)  # it counts the seconds until a result is shared
    note_repeat, repeats = Repeats.note_repeat, Counter()

    def count(self, *arguments, **named):
        repeats[self] += not self._islands.records
        note_repeat(self, *arguments, **named)

    monkeypatch.setattr(Repeats, "note_repeat", count)
    watch(calm(3, workload=Shape(cost_s=4, fill_cost_s=4, space=2), warm_up=0, duration_s=3))
    assert MANY <= max(repeats.values()) <= 6 * MANY  # a round a second
