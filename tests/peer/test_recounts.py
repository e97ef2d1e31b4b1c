"""A loss is counted in full although only one peer has heard of the entries."""

import asyncio

from evoring.model.search import IslandSettings
from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS
from tests.peer.fixtures.configure import follow
from tests.peer.watched import calm, evolving

NOWHERE = {
    KEYS * number // 64 + 1: 1.0 for number in range(64)
}  # keys all round the ring, of which nobody has an entry


def in_a_calm_ring(act):
    async def script(stage, machines):
        await asyncio.sleep(3)
        return await act(evolving(machines))

    times = {"warm_up": 0, "duration_s": 5, "settle_s": 0, "finish_within_s": 1}
    return follow(calm(6, IslandSettings(count=1, population=5), **times), script)[1]


def test_once_an_entry_is_lost_one_doubt_has_every_segment_checked():
    async def act(nodes):
        node = nodes[0]
        node.catalogue.add(NOWHERE)
        node.catalogue.judge([min(NOWHERE)])
        node.ctx.spawn(node.losses.check(peerset.of([1])))
        await asyncio.sleep(0.1)
        return set(node.catalogue.verdict.lost)

    assert in_a_calm_ring(act) == set(NOWHERE)


def test_the_entries_that_a_recovery_hears_of_are_known_to_all_without_a_census():
    async def act(nodes):
        ctx = nodes[0].ctx
        nodes[1].catalogue.fresh.update(NOWHERE)
        ctx.spawn(nodes[0].losses.without(ctx.config.everyone, ctx.config))
        await asyncio.sleep(0.1)
        return [all(key in node.catalogue.published for key in NOWHERE) for node in nodes.values()]

    assert in_a_calm_ring(act) == [True] * 6
