import asyncio
import contextlib
import os
import socket
from unittest.mock import Mock

import pytest

from evoring.host.network import connections, handshake
from evoring.host.network.addresses import parse_address
from evoring.host.network.envelope import Kind, StreamCipher
from evoring.host.network.handshake import Refused
from evoring.host.network.pieces import FRAME_BYTES, Pieces, encode
from evoring.host.network.sockets import check_reach, open_endpoint
from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.search import IslandSettings, ProblemSettings
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES, QUEUE_BYTES
from evoring.system.framing import LENGTH
from tests.host.fixtures.network import (
    LARGE,
    deaf_peer,
    free_address,  # noqa: F401
    node,
)
from tests.host.support import on_uvloop, until

# ruff: noqa: F811


async def readable(sock, read):
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(BlockingIOError):
                return read(sock)
            await asyncio.sleep(0.005)


def open_sockets():
    links = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return {link for link in links if link.startswith("socket:")}


async def is_dropped(reader):
    with contextlib.suppress(ConnectionError):
        return await asyncio.wait_for(reader.read(), 30) == b""
    return True


@pytest.mark.parametrize("size", [0, DATAGRAM_PAYLOAD_BYTES, DATAGRAM_PAYLOAD_BYTES + 1, limits.MESSAGE_BYTES])
@on_uvloop
async def test_payloads_arrive_whole(size):
    payload = (os.urandom(1001) * (size // 1001 + 1))[:size]
    async with node() as one, node() as other:
        one.send(other.address, payload)
        await until(lambda: other.got)
        assert (other.got == [payload]) is True
        assert len(other.listener.accepted) == (size > DATAGRAM_PAYLOAD_BYTES)


@on_uvloop
async def test_one_connection_serves_many_payloads_and_sending_never_raises():
    async with node() as one, node(machine="rack-1") as other:
        for address in ("", "nonsense", "localhost:0", other.address.replace("127.0.0.1", "[::1]")):
            one.send(address, b"x")
            one.send(address, LARGE)
        one.send(other.address, bytes(limits.MESSAGE_BYTES + 1))
        payloads = [os.urandom(2000 + 999 * n) for n in range(50)]
        for payload in payloads:
            one.send(other.address, payload)
            await asyncio.sleep(0)
        await until(lambda: len(other.got) == 50)
        assert other.got == payloads and len(other.listener.accepted) == 1
        assert (one.host, other.host) == ("127.0.0.1", "rack-1")
    one.send(other.address, b"closed")
    one.send(other.address, LARGE)


@on_uvloop
async def test_host_names(free_address):
    named = free_address.replace("127.0.0.1", "localhost")
    async with node(free_address, advertise=named) as other, node() as one, node(join=[free_address]) as by_alias:
        assert (other.address, other.host) == (named, "localhost")
        for payload in (b"small", LARGE):
            one.send(named, payload)
            by_alias.send(free_address, payload)
        await until(lambda: sorted(other.got) == [LARGE, LARGE, b"small", b"small"])


@on_uvloop
async def test_datagrams_do_not_wait_behind_a_full_buffer(monkeypatch):
    async with node() as one, node() as other:
        monkeypatch.setattr(one, "_datagrams", Mock(get_write_buffer_size=lambda: 300))
        one.send(other.address, b"heartbeat")
        await until(lambda: other.got == [b"heartbeat"])


@on_uvloop
async def test_it_sends_from_its_listen_address_and_nothing_in_clear():
    with deaf_peer() as deaf:
        async with node("127.0.0.9:0") as one:
            one.send(str(deaf.advertised), b"plain" * 9)
            one.send(str(deaf.advertised), b"plain" * 900)
            datagram, source = await readable(deaf.datagrams, lambda sock: sock.recvfrom(9999))
            connection, (dialer, _) = await readable(deaf.listener, socket.socket.accept)
            with connection:
                connection.setblocking(False)
                assert b"plain" not in datagram + await readable(connection, lambda sock: sock.recv(9999))
            assert source == parse_address(one.address) and dialer == "127.0.0.9"


@on_uvloop
async def test_a_death_and_a_refusal_are_reported_and_a_return_is_dialed_again(free_address):
    async with node() as one:
        one.send(free_address, LARGE)
        await until(lambda: one.hang_ups == [free_address])
        for deaths in (2, 3):
            async with node(free_address) as other:
                one.send(free_address, LARGE)
                await until(lambda: other.got)
            await until(lambda: one.hang_ups == [free_address] * deaths)  # noqa: B023
            assert other.hang_ups == []


@on_uvloop
async def test_only_the_dialer_closes_an_idle_connection_and_nobody_is_alarmed():
    async with node() as one, node() as other:
        one.send(other.address, LARGE)
        await until(lambda: other.got)
        for _ in range(1000):
            other.listener.sweep()
        for _ in range(int(30 / connections.SWEEP_S) + 1):
            one._dialer.sweep()
        assert one._dialer.links and other.listener.accepted
        for _ in range(100):
            one._dialer.sweep()
        await until(lambda: not other.listener.accepted)
        assert one.hang_ups == other.hang_ups == []


@on_uvloop
async def test_a_stalled_peer_takes_bounded_memory_and_holds_up_nobody(monkeypatch):
    monkeypatch.setattr(connections, "UNACKNOWLEDGED_S", 1.0)
    with deaf_peer() as deaf:
        async with node() as one, node() as other:
            for _ in range(100):
                one.send(str(deaf.advertised), bytes(1_000_000))
                await asyncio.sleep(0)
                assert one.sender.queued_bytes < QUEUE_BYTES + 1_000_000
            one.send(other.address, b"heartbeat")
            one.send(other.address, LARGE)
            await until(lambda: len(other.got) == 2)
            await until(lambda: str(deaf.advertised) not in one._dialer.links)
            assert one.hang_ups == []


@on_uvloop
async def test_the_pool_is_bounded(monkeypatch):
    monkeypatch.setattr(connections, "DIALED", 2)
    async with node() as one, node() as a, node() as b, node() as c:
        for other in (a, b, a, c):
            other.got.clear()
            one.send(other.address, LARGE)
            await until(lambda: other.got)  # noqa: B023
        await until(lambda: not b.listener.accepted)
        assert list(one._dialer.links) == [a.address, c.address] and one.hang_ups == []


@on_uvloop
async def test_replays_are_not_delivered():
    async with node() as one, node() as other:
        target = parse_address(other.address)
        datagram = one._postmaster.seal(other.address, b"once")
        with socket.socket(type=socket.SOCK_DGRAM) as tap:
            for copy in (datagram, datagram, b"", b"\1", one._postmaster.seal(other.address, b"end")):
                tap.sendto(copy, target)
        await until(lambda: b"end" in other.got)
        frame = StreamCipher(key := os.urandom(32)).seal(encode(Pieces(b"channel", 0, 5, 0, b"frame")))
        recording = one._postmaster.seal(other.address, key, kind=Kind.HELLO) + (LENGTH.pack(len(frame)) + frame) * 2
        for _ in range(2):
            reader, writer = await asyncio.open_connection(*target)
            writer.write(recording)
            assert await is_dropped(reader)
            writer.close()
        assert other.got == [b"once", b"end", b"frame"]


@on_uvloop
async def test_bad_and_slow_connections_are_dropped(monkeypatch):
    monkeypatch.setattr(connections, "UNAUTHENTICATED", 4)
    async with node() as one, node() as other, contextlib.AsyncExitStack() as opened:

        async def connect(data, hello=False):
            reader, writer = await asyncio.open_connection(*parse_address(other.address))
            opened.callback(writer.close)
            writer.write((one._postmaster.seal(other.address, bytes(32), kind=Kind.HELLO) if hello else b"") + data)
            return reader

        assert await is_dropped(await connect(b"GET / HTTP/1.1\r\n" * 9))
        assert await is_dropped(await connect(LENGTH.pack(2**31), hello=True))
        assert await is_dropped(await connect(LENGTH.pack(FRAME_BYTES + 1) + bytes(20_000), hello=True))
        stalled = await connect(LENGTH.pack(100) + b"half", hello=True)
        await until(lambda: other.listener.accepted)
        silent = [await connect(b"hel") for _ in range(10)]
        assert await is_dropped(silent[0]) and len(other.listener.strangers) <= 4
        one.send(other.address, LARGE)
        await until(lambda: other.got == [LARGE])
        for _ in range(11):
            other.listener.sweep()
        assert await is_dropped(stalled) and await is_dropped(silent[-1])
        assert other.receiver.partial_bytes == 0 and len(other.listener.accepted) == 1


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"secret": "wrong"}, "its secret is not"),
        ({"secret": "wrong", "run_id": "r2"}, "another run"),
        ({"run_id": "r2"}, 'run_id is "r2" here and "r1" there'),
        ({"peers": 4}, "peers is 4 here and 3 there"),
        ({"islands": IslandSettings(population=7)}, "islands.population is 7 here and 200 there"),
        ({"problem": ProblemSettings(options={"lag": 2})}, "problem.options differs"),
        ({"identity": {"a.csv": "1"}}, "identity differs"),
    ],
)
@on_uvloop
async def test_peers_that_differ_never_talk_and_are_told_why(change, message):
    async with node() as member, node(join=[member.address], **change) as odd, node() as fellow:
        await member.handshake.enter()
        odd.send(member.address, b"small")
        odd.send(member.address, LARGE)
        with pytest.raises(Refused, match=f"^cannot join the peer at {member.address}: .*{message}"):
            await odd.handshake.enter()
            await odd.handshake.keep_knocking()
        await until(lambda: odd.hang_ups)
        fellow.send(member.address, b"fine")
        await until(lambda: member.got)
        assert member.got == [b"fine"]


@on_uvloop
async def test_one_good_answer_is_enough_and_ends_the_wait(monkeypatch, free_address):
    monkeypatch.setattr(handshake, "SILENCE_S", 600)
    async with node(secret="wrong") as stranger, node() as member:
        await stranger.handshake.enter()
        async with node(join=[stranger.address, free_address, member.address]) as new:
            await asyncio.wait_for(new.handshake.enter(), 30)
            await asyncio.wait_for(new.handshake.keep_knocking(), 30)


@on_uvloop
async def test_a_peer_does_not_wait_for_itself(monkeypatch, free_address):
    monkeypatch.setattr(handshake, "SILENCE_S", 600)
    async with node(free_address, join=[free_address, free_address.replace("127.0.0.1", "localhost")]) as alone:
        await asyncio.wait_for(alone.handshake.enter(), 30)
        assert not alone.handshake._is_welcome


@on_uvloop
async def test_a_refusal_may_come_late_but_never_from_a_peer_that_is_still_knocking(monkeypatch, free_address):
    monkeypatch.setattr(handshake, "LATER_KNOCKS_EVERY_S", 0.02)
    async with node(join=[free_address]) as early, node(free_address, secret="wrong") as late:
        await early.handshake.enter()
        await late.handshake.enter()
        with pytest.raises(Refused, match="secret"):
            await asyncio.wait_for(early.handshake.keep_knocking(), 30)


@pytest.mark.parametrize("in_a_ring", [True, False])
@on_uvloop
async def test_a_forged_refusal_cannot_stop_a_peer_in_a_ring(in_a_ring):
    with deaf_peer() as forger:
        async with node(join=[str(forger.advertised)]) as one, node() as fellow:
            await one.handshake.enter()
            knock, _ = await readable(forger.datagrams, lambda sock: sock.recvfrom(999))
            if in_a_ring:
                fellow.send(one.address, b"hello")
                await until(lambda: one.got)
            one.datagram_received(bytes([99, Kind.STRANGER]) + knock[2:26] + bytes(8), forger.advertised)
            with contextlib.nullcontext() if in_a_ring else pytest.raises(Refused, match="wire version 99"):
                await one.handshake.keep_knocking()


def test_a_port_in_use_for_either_protocol_is_refused(free_address):
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        with socket.socket(type=kind) as taken:
            if kind == socket.SOCK_STREAM:
                taken.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            taken.bind(parse_address(free_address))
            if kind == socket.SOCK_STREAM:
                taken.listen()
            with pytest.raises(InvalidInput, match=f"cannot listen on {free_address} .*in use"):
                open_endpoint(free_address)


def test_a_wildcard_is_never_advertised(monkeypatch, free_address):
    monkeypatch.setattr(socket, "gethostname", lambda: "localhost")
    with contextlib.closing(open_endpoint("0.0.0.0:0", join=[free_address])) as endpoint:
        assert endpoint.advertised.host == "127.0.0.1"
    with pytest.raises(InvalidInput, match="add --advertise"):
        open_endpoint("0.0.0.0:0")
    with pytest.raises(InvalidInput, match="--advertise must be an address that other peers can reach"):
        open_endpoint("127.0.0.1:0", "0.0.0.0:7000")


@pytest.mark.parametrize(("seed", "message"), [("192.0.2.1:1", "loopback address 127.0.1.1"), ("[::1]:1", "IPv4")])
def test_a_listen_address_that_cannot_reach_its_seeds_is_refused(seed, message):
    with pytest.raises(InvalidInput, match=message):
        check_reach("host7:1", parse_address("127.0.1.1:1"), [parse_address(seed)])


@pytest.mark.parametrize("turns", range(6))
@on_uvloop
async def test_a_connection_can_be_dropped_at_any_stage(turns):
    async with node() as one, node() as other:
        before = open_sockets()
        one.send(other.address, LARGE)
        for _ in range(turns):
            await asyncio.sleep(0)
        one._dialer.close()
        one.send(other.address, LARGE + b"again")
        await until(lambda: LARGE + b"again" in other.got)
        await until(lambda: len(open_sockets() - before) == 2)
        assert one.hang_ups == []
