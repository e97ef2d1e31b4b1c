"""A call whose request or reply finds a full queue fails at once, and does not wait out its timeout."""

import asyncio
from random import Random

import pytest

from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members, MemberState
from evoring.peer.ports import QUEUE_BYTES
from evoring.peer.rpc.calls import Request, Rpc
from evoring.peer.rpc.health import Health
from evoring.peer.waiting import now
from evoring.proving.sim.network import Socket
from tests.proving.sim.fixtures.ports import World


class Echo(Request[bytes], frozen=True):
    ballast: bytes
    reply_bytes: int


def outcome(request, full_at=None, timeout_s=100, tries=1):
    """The reply, and how long it took, over links that need 34 s to empty a full queue."""
    world = World()

    async def main():
        sockets, rpcs = [Socket(world.network, world.loop, me, str(me), "") for me in (0, 1)], []
        for me, socket in enumerate(sockets):
            members = Members(Config.of_roster(2), me, str(me), "", Random(me), copies=3)
            members.merge([MemberState(1 - me, 1, 0, str(1 - me), "")])
            rpcs.append(Rpc(socket, members, Health(), asyncio.create_task, Random(me)))
            rpcs[me].open(None)
        rpcs[1].serve(Echo, lambda request, sender: bytes(request.reply_bytes))
        if full_at is not None:
            sockets[full_at].send(str(1 - full_at), bytes(2 * QUEUE_BYTES))
        return await rpcs[0].call(1, request, timeout_s, tries), now()

    task = world.loop.create_task(main())
    world.run(60)
    return task.result()


@pytest.mark.parametrize(("full_at", "asked"), [(0, Echo(bytes(10**6), 1)), (1, Echo(b"", 10**6))])
def test_a_full_queue_fails_the_call_at_once(full_at, asked):
    reply, took_s = outcome(asked, full_at)
    assert reply is None and took_s < 0.1
    assert outcome(asked)[0] == bytes(asked.reply_bytes)


def test_a_call_outlives_the_refusal_of_a_retry_while_its_first_reply_fills_the_queue():
    reply, _ = outcome(Echo(b"", QUEUE_BYTES + 20_000_000), timeout_s=15, tries=4)
    assert len(reply) == QUEUE_BYTES + 20_000_000


def test_a_call_to_a_newcomer_reaches_it_once_its_address_is_known():
    world = World()

    async def main():
        tables = [Members(Config.of_roster(2), me, str(me), "", Random(me), copies=3) for me in (0, 1)]
        sockets = [Socket(world.network, world.loop, me, str(me), "") for me in (0, 1)]
        rpcs = [Rpc(sockets[me], tables[me], Health(), asyncio.create_task, Random(me)) for me in (0, 1)]
        for rpc in rpcs:
            rpc.open(None)
        rpcs[1].serve(Echo, lambda request, sender: b"here")
        tables[0].merge([MemberState(1, 1, 0, "", "")])
        call = rpcs[0].call(1, Echo(b"", 0), 1, tries=10)
        tables[0].merge([MemberState(1, 1, 2, "1", "")])
        return await call, now()

    task = world.loop.create_task(main())
    world.run(60)
    assert task.result()[0] == b"here" and task.result()[1] < 2


@pytest.mark.parametrize(("address", "reply"), [(None, b"here"), ("old", None)])
def test_a_call_follows_a_peer_that_moves_unless_it_names_an_address(address, reply):
    """The peer is back before it is seen to be down, so nothing ends the call."""
    world = World()

    async def main():
        tables = [Members(Config.of_roster(2), me, str(me), "", Random(me), copies=3) for me in (0, 1)]
        sockets = [Socket(world.network, world.loop, me, str(me), "") for me in (0, 1)]
        rpcs = [Rpc(sockets[me], tables[me], Health(), asyncio.create_task, Random(me)) for me in (0, 1)]
        for rpc in rpcs:
            rpc.open(None)
        rpcs[1].serve(Echo, lambda request, sender: b"here")
        tables[0].merge([MemberState(1, 1, 0, "old", "")])
        call = rpcs[0].call(1, Echo(b"", 0), 1, tries=10, address=address)
        tables[0].merge([MemberState(1, 2, 0, "1", "")])
        return await call

    task = world.loop.create_task(main())
    world.run(60)
    assert task.result() == reply
