"""A link that two sites share, one for each direction.

As with TCP behind a router with a short queue, the busy pairs of peers get equal shares. While any is busy, datagrams
wait in that queue, and some are lost.
"""

import asyncio
from collections import defaultdict, deque
from random import Random

from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, SHORT_PAYLOAD_BYTES
from evoring.proving.sim import bundles
from evoring.proving.sim.network import Socket

TURN_S = 0.01
QUEUE_S = 0.1
LOSS = 0.05


def narrow_the_link(monkeypatch, mb_s, from_s):
    send, random, turn_bytes = Socket.send, Random(0).random, 1e6 * mb_s * TURN_S
    links = defaultdict(dict)  # by the sender's site, then by pair in the order of turns: short payloads, and long ones

    def carry(pairs):
        loop, room_bytes = asyncio.get_running_loop(), turn_bytes
        while pairs and room_bytes:
            short, long = queues = pairs.pop(pair := next(iter(pairs)))
            left_bytes, payload = (queue := short or long).popleft()
            room_bytes -= (carried := min(left_bytes, room_bytes))
            if carried < left_bytes:
                queue.appendleft((left_bytes - carried, payload))
            else:
                loop.call_later(QUEUE_S, send, *pair, payload)
            if short or long:
                pairs[pair] = queues
        if pairs:
            loop.call_later(TURN_S, carry, pairs)

    def send_across(socket, address, payload):
        network = socket._network
        sites, target = network.sites, network.sockets.get(address)
        if network.clock.now < from_s or target is None or sites[socket.peer] == sites[target.peer]:
            return send(socket, address, payload)
        pairs = links[sites[socket.peer]]
        if len(payload) > DATAGRAM_PAYLOAD_BYTES:
            if not pairs:
                socket._loop.call_later(TURN_S, carry, pairs)
            queues = pairs.setdefault((socket, address), (deque(), deque()))
            queues[len(payload) > SHORT_PAYLOAD_BYTES].append((len(payload), payload))
        elif not pairs:
            send(socket, address, payload)
        elif random() > LOSS:
            socket._loop.call_later(QUEUE_S, send, socket, address, payload)
        return True

    def carry_across(socket, target, size_bytes):
        """A part of a bundle waits for the earlier ones. The other payloads of such a run are small."""
        network, takes_s = socket._network, carry_a_part(socket, target, size_bytes)
        site, now = network.sites[socket.peer], network.clock.now
        if now > from_s - 2 and chunk_s == bundles.CHUNK_S:  # or a fetch that yields would keep the link for seconds
            monkeypatch.setattr(bundles, "CHUNK_S", 5 * TURN_S * mb_s / network.machines.bandwidth_mb_s)
        if takes_s is None or now < from_s or site == network.sites[target.peer]:
            return takes_s
        free_at[site] = max(free_at[site], now) + size_bytes / (1e6 * mb_s)
        return max(takes_s, free_at[site] - now)

    carry_a_part, chunk_s, free_at = Socket.carry, bundles.CHUNK_S, defaultdict(float)
    monkeypatch.setattr(Socket, "send", send_across)
    monkeypatch.setattr(Socket, "carry", carry_across)
