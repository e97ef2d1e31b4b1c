"""Adopted weights reach the holders a little at a time, and all of them do: journal/heavy-waves.md."""

import asyncio

import pytest

from evoring.proving.faults import Leave, Retire
from tests.peer.fixtures.bundles import MB, heavy
from tests.peer.fixtures.configure import follow
from tests.peer.watched import evolving


@pytest.mark.parametrize("is_killed", [False, True])
def test_adopted_weights_are_released_one_by_one_and_end_up_on_every_holder(is_killed):
    async def script(stage, machines):
        while not (adopters := [id for id, node in evolving(machines).items() if len(node.state.deferred) > 1]):
            await asyncio.sleep(0.05)
        node, waiting = evolving(machines)[id := adopters[0]], []
        if is_killed:
            machines[id].take_down("power_loss")
            machines[id].launch([], "intact")
        while node.state.deferred and not is_killed:
            assert node.snapshots.of(former := next(iter(set(range(5)) - set(node.ctx.config.by_id)))), former
            waiting.append(len(node.state.deferred))
            await asyncio.sleep(0.05)
        await asyncio.sleep(10)
        for each in evolving(machines).values():
            each.breeder.pause()
        await asyncio.sleep(35)
        nodes = {node.ctx.me: node for node in evolving(machines).values()}
        for node in nodes.values():
            assert all(nodes[peer].ctx.bundles.has_all(node.state.owed()) for peer in node.replicator.holders())
            assert set(node.snapshots.manifests) <= set(nodes)
        return set(waiting)

    faults = Leave(at_s=55, victims=(4,)), Retire(at_s=60, victims=(4,))
    waiting = follow(heavy(5, size=100 * MB, cost_s=8.0, duration_s=140, faults=faults), script)[1]
    assert is_killed or len(waiting) > 1
