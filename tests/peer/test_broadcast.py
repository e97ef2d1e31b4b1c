"""A broadcast reaches every peer through the relay tree, whatever becomes of the first relays."""

from collections import Counter

import pytest

from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.proving.sim.network import Socket
from tests.peer.watched import calm, evolving, watch

PEERS = 50


class Greeting(Request[None], frozen=True):
    pass


@pytest.mark.parametrize("deaf_relays", [0, 2])
def test_every_peer_hears_the_first_sender_and_nobody_sends_to_all(monkeypatch, deaf_relays):
    on_broadcast, send = ScatterGather._on_broadcast, Socket.send
    heard, asked, sent = [], Counter(), Counter()

    def ignore_at_first(scatter, message, sender):
        if message.kind == "Greeting" and message.onward:
            asked[message.onward] += 1
            if asked[message.onward] <= deaf_relays:
                return None
        return on_broadcast(scatter, message, sender)

    def count(socket, address, payload, *rest):
        sent[socket.peer] += b"Greeting" in payload
        return send(socket, address, payload, *rest)

    def greet(stage, machines):
        if len(nodes := evolving(machines)) == PEERS and not asked:
            for id, node in nodes.items():
                node.leader_poll._scatter.subscribe(Greeting, lambda _, sender, id=id: heard.append((id, sender)))
            stage.clock.post(
                stage.now(), machines[7].processes[0].loop, nodes[7].leader_poll._scatter.broadcast, Greeting()
            )

    monkeypatch.setattr(ScatterGather, "_on_broadcast", ignore_at_first)
    monkeypatch.setattr(Socket, "send", count)
    watch(calm(PEERS, duration_s=4, settle_s=1), greet)
    assert sorted(heard) == [(id, 7) for id in range(PEERS) if id != 7]
    assert max(sent.values()) <= 8 * (1 + deaf_relays)
