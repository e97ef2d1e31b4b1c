"""Repair keeps its 30 s if a fast peer can do what a narrow link cannot (P1)."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings
from evoring.peer.membership.placement import ring_order
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.proving.faults import Leave
from evoring.proving.sim.network import Socket
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving

RING = ring_order(7)


def without_a_new_copy(monkeypatch, dying, count, size, narrow_end):
    """`narrow_end(sender, receiver)` names the link of 2 Mbit/s that a payload must queue for, if any."""
    send, free_at, is_narrow = Socket.send, {}, []

    def send_late(socket, address, payload):
        target, time = socket._network.sockets.get(address), socket._network.clock.now
        link = narrow_end(socket.peer, target.peer) if target and is_narrow else None
        if link is None or len(payload) <= DATAGRAM_PAYLOAD_BYTES:
            return send(socket, address, payload)
        free_at[link] = max(free_at.get(link, 0), time) + len(payload) / 250_000
        socket._loop.call_later(free_at[link] - time, send, socket, address, payload)
        return True

    async def script(stage, machines):
        for batch in zip(*[iter(poor(count, size=size))] * 7, strict=True):
            await submit_all(machines, batch)
        held = {id: acknowledged(node) for id, node in evolving(machines).items()}
        shared = held[RING[0]].difference(*(held[id] for id in RING[3:]))
        assert len(shared) * size > 12e6
        while len(evolving(machines)) == 7:
            await asyncio.sleep(0.02)
        is_narrow.append(True)
        await asyncio.sleep(30)
        is_narrow.clear()
        return shared.difference(*(acknowledged(evolving(machines)[id]) for id in RING[3:]))

    monkeypatch.setattr(Socket, "send", send_late)
    faults = (Leave(at_s=25, victims=tuple(dying)),)
    scenario = calm(
        7, ISLANDS, ArchiveSettings(size=5), workload=QUICK, warm_up=0, duration_s=57, settle_s=0, faults=faults
    )
    return follow(scenario, script, Inheriting())[1]


def test_a_fast_peer_stands_in_for_new_holders_that_receive_slowly(monkeypatch):
    assert not without_a_new_copy(monkeypatch, RING[:2], 112, 2_000_000, lambda _, to: to if to in RING[3:5] else None)


@pytest.mark.parametrize("slow", RING[1:3])
def test_a_fast_sender_takes_over_the_large_entries_that_a_slow_one_has_begun(monkeypatch, slow):
    assert not without_a_new_copy(monkeypatch, RING[:1], 84, 4_000_000, lambda by, _: by if by == slow else None)
