"""Large payloads get through where TCP stalls and datagrams are lost."""

import asyncio
import contextlib
import os
import random
import socket

import pytest

from evoring.host.network import parcels, streams
from evoring.host.network.sockets import Endpoint, open_endpoint
from evoring.host.network.transport import open_network
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from tests.host.support import a_run, on_uvloop, until
from tests.host.test_network import LARGE, deaf_peer, node


def lose(network, share, rng):
    """Gives the sizes of the datagrams that it sends."""
    transmit, sizes = network._transmit, []

    def transmit_some(datagram, target):
        sizes.append(len(datagram))
        if rng.random() >= share:
            transmit(datagram, target)

    network._transmit = transmit_some
    return sizes


@contextlib.asynccontextmanager
async def node_without_tcp():
    """The kernel drops each SYN to its port, as nobody accepts from a queue that is full."""
    with contextlib.closing(open_endpoint("127.0.0.1:0")) as real, socket.create_server(("127.0.0.1", 0)) as other:
        real.listener.listen(0)
        with socket.create_connection(real.advertised):
            async with open_network(a_run(), Endpoint(real.datagrams, other, real.advertised, ())) as network:
                network.got = []
                network.attach(network.got.append, lambda address: None)
                yield network


@pytest.mark.parametrize("loss", [0, 0.2, 0.4])
@on_uvloop
async def test_payloads_arrive_whole_in_order_and_once_when_tcp_gets_no_answer(loss):
    rng = random.Random(0)
    sizes = [DATAGRAM_PAYLOAD_BYTES + 1, 32 * parcels.PIECE_BYTES, 1_000_000, *[25_000] * 10]
    payloads = [os.urandom(size) for size in sizes]
    async with node() as one, node_without_tcp() as other:
        sent, _ = lose(one, loss, rng), lose(other, loss, rng)
        for payload in payloads:
            one.send(other.address, payload)
        await until(lambda: payloads[-1] in other.got)
        assert other.got == payloads
        assert max(sent) <= 1142 and one.hang_ups == []
        await until(lambda: not one.parcels.queued_bytes)
        assert not one.parcels.sending and not other.parcels._arriving_bytes


@on_uvloop
async def test_a_connection_that_stalls_gives_up_only_what_has_not_arrived(monkeypatch):
    async with node() as one, node() as other:
        one.send(other.address, LARGE)
        await until(lambda: other.got)
        await until(lambda: one._dialer.sweep() or not one._dialer.links[other.address]._unacknowledged)
        next(iter(other.listener.accepted))._transport.pause_reading()
        one.send(other.address, stuck := os.urandom(7_000_000))
        monkeypatch.setattr(streams, "_timeouts", lambda connection: streams.STALLED_TIMEOUTS)
        await until(lambda: len(other.got) == 2)
        assert (other.got == [LARGE, stuck]) is True and one.hang_ups == []


@on_uvloop
async def test_small_payloads_go_in_copies_both_ways_while_pieces_are_lost_and_arrive_once():
    async with node() as one, node() as other:
        lose(one, 0.3, random.Random(0))
        one.parcels.take_over(other.address, [bytes(500_000)])
        await until(lambda: other.got and not one.parcels.queued_bytes)
        sent = lose(other, 0, random.Random(0))
        for payload in (b"reply", b"end"):
            other.send(one.address, payload)
        assert len(sent) == 6 and other.address in one.parcels.lossy
        await until(lambda: b"end" in one.got)
        assert one.got == [b"reply", b"end"]
        await until(lambda: other.parcels.sweep() or not other.parcels.lossy)


@on_uvloop
async def test_it_goes_back_to_tcp_once_no_pieces_are_lost():
    async with node() as one, node() as other:
        one.parcels.take_over(other.address)
        for _ in range(100):
            one.send(other.address, bytes(50_000))
            await until(lambda: not one.parcels.queued_bytes)
        assert not one.parcels.routes
        other.got.clear()
        sent = lose(one, 1, random.Random(0))
        one.send(other.address, LARGE)
        await until(lambda: LARGE in other.got)
        assert not sent


@on_uvloop
async def test_a_silent_address_is_sent_one_burst_takes_bounded_memory_and_is_given_up(monkeypatch):
    monkeypatch.setattr(parcels, "LONGEST_TRY_S", 0.002)
    with deaf_peer() as deaf:
        async with node() as one:
            sent = lose(one, 0, random.Random(0))
            one.parcels.take_over(address := str(deaf.advertised))
            for _ in range(100):
                one.send(address, bytes(1_000_000))
            assert one.parcels.queued_bytes < streams.QUEUE_BYTES + 1_000_000
            await until(lambda: not one.parcels.routes)
            assert len(sent) == parcels.BURST_PIECES + parcels.TRIES and not one.parcels.queued_bytes


@on_uvloop
async def test_the_parcel_of_a_sender_that_has_gone_is_forgotten():
    async with node() as other:
        async with node() as one:
            lose(other, 1, random.Random(0))
            one.parcels.take_over(other.address)
            one.send(other.address, bytes(1_000_000))
            await until(lambda: other.parcels._arriving_bytes)
        await until(lambda: other.parcels.sweep() or not other.parcels._arriving_bytes)
        assert not other.got


@on_uvloop
async def test_it_goes_back_to_tcp_though_payloads_are_always_waiting():
    async with node() as one, node() as other:
        one.parcels.take_over(other.address)
        payloads = [os.urandom(100_000) for _ in range(60)]
        for payload in payloads[:-1]:
            one.send(other.address, payload)
        route, sent = one.parcels.routes[other.address], lose(one, 0, random.Random(0))
        while route.clean_pieces < parcels.CLEAN_PIECES or not one._dialer.links[other.address].is_connected:
            await asyncio.sleep(0)
        before = len(sent)
        assert len(route.queue) > 2
        one.send(other.address, payloads[-1])
        await until(lambda: len(other.got) == len(payloads) and not one.parcels.queued_bytes)
        assert set(other.got) == set(payloads) and sum(sent[before:]) < 150_000
