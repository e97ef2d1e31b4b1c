"""Traffic between peers can be recorded, and sent again, without the secret."""

import asyncio
import os
import socket

from evoring.host.network import challenges
from evoring.host.network.addresses import parse_address
from evoring.host.network.envelope import Kind, StreamCipher
from evoring.host.network.pieces import Pieces, encode
from evoring.system.framing import LENGTH
from tests.host.fixtures.network import free_address, node  # noqa: F401
from tests.host.support import on_uvloop, until


@on_uvloop
async def test_a_recorded_message_is_not_delivered_again_after_a_restart(free_address):  # noqa: F811
    async with node() as sender:
        recorded, delivered = sender._postmaster.seal(free_address, b"once"), []
        for _ in range(2):
            async with node(free_address) as receiver:
                with socket.socket(type=socket.SOCK_DGRAM) as tap:
                    for datagram in (recorded, sender._postmaster.seal(free_address, b"end")):
                        tap.sendto(datagram, parse_address(free_address))
                await until(lambda: b"end" in receiver.got)
                delivered += receiver.got
            await asyncio.sleep(0.1)  # the loop closes its sockets
    assert b"once" in delivered
    assert delivered.count(b"once") == 1, delivered


@on_uvloop
async def test_nor_is_a_recorded_connection(free_address):  # noqa: F811
    async with node() as sender:
        frame = StreamCipher(key := os.urandom(32)).seal(encode(Pieces(b"channel", 0, 4, 0, b"once")))
        recorded, delivered = (
            sender._postmaster.seal(free_address, key, Kind.HELLO) + LENGTH.pack(len(frame)) + frame,
            [],
        )
        for _ in range(2):
            async with node(free_address) as receiver:
                _, writer = await asyncio.open_connection(*parse_address(free_address))
                writer.write(recorded)
                await until(lambda: sender._postmaster.envelopes.salt in receiver.challenges._floors)
                await until(lambda: not receiver.challenges._strangers)
                delivered += receiver.got
                writer.close()
            await asyncio.sleep(0.1)
    assert delivered == [b"once"]


@on_uvloop
async def test_a_first_message_outlasts_the_loss_of_challenges_and_responses():
    def losing(network, kind, count):
        transmit, lost = network.challenges._transmit, []
        network.challenges._transmit = lambda datagram, to: (
            lost.append(datagram) if datagram[1] == kind and len(lost) < count else transmit(datagram, to)
        )
        return lost

    async with node() as sender, node() as receiver:
        lost = losing(receiver, Kind.CHALLENGE, 2), losing(sender, Kind.RESPONSE, 2)
        sender.send(receiver.address, b"only")
        await until(lambda: receiver.got == [b"only"])
        assert list(map(len, lost)) == [2, 2]


@on_uvloop
async def test_one_exchange_serves_both_ways_and_a_sender_that_has_gone_is_forgotten(monkeypatch):
    monkeypatch.setattr(challenges, "PAUSES_S", (0.01, 0.01))
    async with node() as receiver:
        async with node() as sender:
            sender.send(receiver.address, b"first")
            await until(lambda: receiver._postmaster.envelopes.salt in sender.challenges._floors)
        async with node() as gone:
            recorded = [gone._postmaster.seal(receiver.address, b"old") for _ in range(1000)]
        for datagram in recorded:
            receiver.datagram_received(datagram, parse_address(sender.address))
        assert receiver.challenges._held == challenges.HELD_PER_SENDER
        await until(lambda: not receiver.challenges._strangers)
        assert b"old" not in receiver.got and receiver.challenges._held == 0


@on_uvloop
async def test_a_process_whose_datagrams_all_take_the_detour_still_hears_a_new_sender():
    async with node() as sender, node() as receiver:
        receiver.challenges._transmit = receiver._detour
        sender.send(receiver.address, b"first")
        await until(lambda: receiver.got == [b"first"])
