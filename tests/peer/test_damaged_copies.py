"""Damage that no query shows: a copy of islands that nobody reads, and a log that is gone."""

import asyncio

from evoring.peer.storage import blobs
from evoring.proving.faults import Kill
from evoring.proving.sim.disk import _connect
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import ISLANDS, QUICK
from tests.peer.watched import calm, evolving


async def idle(machines):
    await asyncio.sleep(8)
    for node in evolving(machines).values():
        node.breeder.pause()
    await asyncio.sleep(5)


async def until_down(machines, peer):
    while peer in evolving(machines):
        await asyncio.sleep(0.1)


def test_a_copy_that_was_damaged_on_its_holders_disk_is_mended():
    def unreadable(connection):
        return sum(blobs.get(connection, 0, ref) is None for ref in blobs.inventory(connection)[0])

    async def script(stage, machines):
        await idle(machines)
        await until_down(machines, 1)
        connection = machines[1].medium.connection
        connection.execute("UPDATE blobs SET body = zeroblob(length(body)) WHERE owner = 0")
        damaged = unreadable(connection)
        await asyncio.sleep(20)
        return damaged, unreadable(machines[1].medium.connection)

    scenario = calm(
        4, ISLANDS, workload=QUICK, warm_up=0, duration_s=45, faults=(Kill(at_s=18, for_s=1, victims=(1,)),)
    )
    damaged, left = follow(scenario, script)[1]
    assert damaged > 0 and left == 0


def test_a_voter_that_has_evaluated_nothing_since_notices_a_lost_log():
    async def script(stage, machines):
        await idle(machines)
        medium = machines[0].medium
        image = medium.image()
        await until_down(machines, 0)
        medium.connection.close()
        medium.connection = _connect(image)
        await asyncio.sleep(8)
        return evolving(machines)[0].register.disk_is_lost

    scenario = calm(
        1, ISLANDS, workload=QUICK, warm_up=0, duration_s=35, faults=(Kill(at_s=22, for_s=1, victims=(0,)),)
    )
    assert follow(scenario, script)[1]
