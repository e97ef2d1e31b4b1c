"""A large payload that is accepted arrives whole and once, whatever becomes of its connection and its packets."""

import asyncio
import os
import random

import pytest

from evoring.host.network import connections, packer, receiver, sender
from evoring.host.network.pieces import FRAME_BYTES, PIECE_BYTES
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, QUEUE_BYTES
from tests.host.fixtures.large_payloads import lose, node_without_tcp
from tests.host.fixtures.network import LARGE, deaf_peer, free_address, node  # noqa: F401
from tests.host.support import on_uvloop, until


@pytest.mark.parametrize("loss", [0, 0.2, 0.4])
@on_uvloop
async def test_payloads_arrive_whole_and_once_when_tcp_gets_no_answer(loss):
    rng = random.Random(0)
    sizes = [DATAGRAM_PAYLOAD_BYTES + 1, 32 * PIECE_BYTES, 1_000_000, *[25_000] * 10]
    payloads = [os.urandom(size) for size in sizes]
    async with node() as one, node_without_tcp() as other:
        sent, answered = lose(one, loss, rng), lose(other, loss, rng)
        for payload in payloads:
            one.send(other.address, payload)
        await until(lambda: not one.sender.queued_bytes)
        assert (sorted(other.got) == sorted(payloads)) is True
        assert max(sent + answered) <= 1142 and one.hang_ups == [] and not other.receiver.partial_bytes


def on_datagrams(network, address):
    network.sender.channels[address].leave_tcp()
    return network.sender.channels[address]


@on_uvloop
async def test_when_a_connection_stalls_only_what_has_not_arrived_is_sent_again(monkeypatch):
    async with node() as one, node() as other:
        sent, take = lose(one, 0, random.Random(0)), other.receiver.take

        def stall_after_6_mb(pieces):
            if pieces.first * PIECE_BYTES > 6_000_000 and len(pieces.content) > PIECE_BYTES:
                monkeypatch.setattr(connections.Link, "is_stalled", lambda link: True)
                return None
            return take(pieces)

        other.receiver.take = stall_after_6_mb
        one.send(other.address, LARGE)
        one.send(other.address, stuck := os.urandom(7_000_000))
        await until(lambda: not one.sender.queued_bytes)
        assert (other.got == [LARGE, stuck]) is True and one.hang_ups == []
        assert 800_000 < sum(sent) < 1_500_000


@on_uvloop
async def test_a_connection_that_carries_nothing_though_the_kernel_is_content_is_left(monkeypatch):
    monkeypatch.setattr(sender, "STANDSTILL_S", 0.2)
    async with node() as one, node() as other:
        other.listener.receive = lambda frame: None
        one.send(other.address, LARGE)
        await until(lambda: other.got == [LARGE])


@pytest.mark.parametrize("seed", range(3))
@on_uvloop
async def test_resets_losses_and_changes_of_carrier_lose_nothing_and_repeat_nothing(monkeypatch, seed):
    monkeypatch.setattr(sender, "RETRIES_TCP_S", 0.01)
    rng = random.Random(seed)
    payloads = [rng.randbytes(int(1101 * 1000 ** rng.random())) for _ in range(100)]
    async with node() as one, node() as other:
        lose(one, 0.2, rng), lose(other, 0.2, rng)
        for payload in payloads:
            assert one.send(other.address, payload)
            await asyncio.sleep(rng.choice((0, 0.003)))
            for intake in list(other.listener.accepted) if rng.random() < 0.2 else ():
                intake.drop()
        await until(lambda: not one.sender.queued_bytes)
        assert (sorted(other.got) == sorted(payloads)) is True and not other.receiver.partial_bytes


@pytest.mark.parametrize("has_tcp", [True, False])
@on_uvloop
async def test_a_short_payload_does_not_wait_behind_megabytes(has_tcp):
    async with node() as one, node() if has_tcp else node_without_tcp() as other:
        one.send(other.address, bytes(2 * QUEUE_BYTES))
        while not other.receiver.partial_bytes:
            await asyncio.sleep(0)
        assert one.send(other.address, LARGE)
        await until(lambda: other.got)
        assert len(other.got[0]) == len(LARGE)


@pytest.mark.parametrize("has_tcp", [True, False])
@on_uvloop
async def test_short_payloads_do_not_starve_a_long_one(has_tcp):
    async with node() as one, node() if has_tcp else node_without_tcp() as other:
        for size in (500_000, *[100_000] * 60):
            one.send(other.address, bytes(size))
        await until(lambda: len(other.got) >= 30)
        assert 500_000 in map(len, other.got[:30])


@on_uvloop
async def test_a_receiver_without_room_makes_its_senders_wait(monkeypatch):
    monkeypatch.setattr(receiver, "ALL_PARTIAL_BYTES", 1)
    payloads, held = [os.urandom(8_000_000) for _ in range(3)], set()
    async with node() as a, node() as b, node() as c, node() as other:
        take = other.receiver.take
        other.receiver.take = lambda pieces: held.add(other.receiver.partial_bytes) or take(pieces)
        for one, payload in zip((a, b, c), payloads, strict=True):
            one.send(other.address, payload)
        await until(lambda: len(other.got) == 3)
        assert (sorted(other.got) == sorted(payloads)) is True and max(held) == 8_000_000


@on_uvloop
async def test_a_receiver_that_restarts_gets_the_payload_that_was_under_way(free_address):  # noqa: F811
    async with node() as one:
        async with node(free_address) as other:
            one.send(free_address, LARGE)
            await until(lambda: not one.sender.queued_bytes)
            one.send(free_address, payload := os.urandom(30_000_000))
            while not other.receiver.partial_bytes:
                await asyncio.sleep(0)
        await until(lambda: one.hang_ups)
        async with node(free_address) as other:
            await until(lambda: not one.sender.queued_bytes)
            assert (other.got == [payload]) is True


@on_uvloop
async def test_small_payloads_go_in_copies_both_ways_while_pieces_are_lost_and_arrive_once():
    async with node() as one, node_without_tcp() as other:
        lose(one, 0.3, random.Random(0))
        one.send(other.address, bytes(500_000))
        await until(lambda: not one.sender.queued_bytes)
        sent = lose(other, 0, random.Random(0))
        for payload in (b"reply", b"end"):
            other.send(one.address, payload)
        assert len(sent) == 6 and other.address in one.sender.lossy
        await until(lambda: b"end" in one.got)
        assert one.got == [b"reply", b"end"]
        await until(lambda: other.sender.sweep() or not other.sender.lossy)


@on_uvloop
async def test_it_goes_back_to_tcp_once_no_pieces_are_lost_though_payloads_are_always_waiting():
    async with node() as one, node() as other:
        payloads, sent = [os.urandom(size) for size in (5_000_000, *[100_000] * 60)], lose(one, 0, random.Random(0))
        for payload in payloads:
            one.send(other.address, payload)
        channel = on_datagrams(one, other.address)
        await until(lambda: not one.sender.queued_bytes)
        assert (sorted(other.got) == sorted(payloads)) is True and channel.rounds is None
        assert 250_000 < sum(sent) < 1_000_000


@on_uvloop
async def test_a_silent_address_is_sent_only_polls_is_refused_more_than_a_queue_and_is_given_up(monkeypatch):
    monkeypatch.setattr(sender, "GIVES_UP_S", 0.3)
    with deaf_peer() as deaf:
        async with node() as one:
            sent = lose(one, 0, random.Random(0))
            accepted = [one.send(str(deaf.advertised), bytes(2**20)) for _ in range(100)]
            assert accepted == [True] * 32 + [False] * 68 and one.sender.queued_bytes == QUEUE_BYTES
            on_datagrams(one, str(deaf.advertised))
            await until(lambda: not one.sender.channels)
            assert len(sent) < 12 and max(sent) < 400 and not one.sender.queued_bytes


@on_uvloop
async def test_the_pieces_of_a_sender_that_has_gone_are_forgotten():
    async with node() as other:
        async with node() as one:
            one.send(other.address, bytes(400 * FRAME_BYTES))
            while not other.receiver.partial_bytes:
                await asyncio.sleep(0)
        await until(lambda: not other.listener.accepted)
        await until(lambda: other.receiver.sweep() or not other.receiver.partial_bytes)
        assert not other.got


@on_uvloop
async def test_a_lone_payload_is_acknowledged_without_a_timer_or_a_datagram_from_its_sender(monkeypatch):
    async with node() as one, node() as other:
        one.send(other.address, LARGE)
        await until(lambda: not one.sender.queued_bytes)  # which has made the connection
        one.sender.sweep()
        monkeypatch.setattr(sender._Channel, "_on_timer", lambda *_: None)
        sent = lose(one, 0, random.Random(0))
        one.send(other.address, payload := os.urandom(25_000))
        await until(lambda: not one.sender.queued_bytes)
        assert other.got[-1] == payload and sent == []


@on_uvloop
async def test_a_burst_of_small_payloads_shares_datagrams_and_leaves_before_the_socket_closes(monkeypatch):
    monkeypatch.setattr(packer, "BURST_S", 3600)
    payloads = [b"m" + os.urandom(size - 1) for size in [*[100] * 50, DATAGRAM_PAYLOAD_BYTES, 544, 545, *[3] * 300]]
    async with node() as other:
        async with node() as one:
            sent = lose(one, 0, random.Random(0))
            for payload in payloads:
                one.send(other.address, payload)
        await until(lambda: len(other.got) == len(payloads), timeout_s=5)
        assert other.got == payloads and len(sent) == 10 and max(sent) <= 1142
