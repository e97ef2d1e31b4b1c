import asyncio
import contextlib
import http.client
import select
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from evoring import Client
from evoring.web import limits
from evoring.web.access import PEER_NAME
from evoring.web.connections import Connection
from tests.web.fakes import FakeApi, make_run, read_answer, serving
from tests.web.fixtures.limits import (
    connect,  # noqa: F401
    get,
    wait_until,
)

# ruff: noqa: F811


def is_cut_off(sock):
    with contextlib.suppress(ConnectionError):
        return sock.recv(1) == b""
    return True


def loop_cpu_s(served):
    async def read():
        return time.thread_time()

    return asyncio.run_coroutine_threadsafe(read(), served.loop).result()


class Costly(FakeApi):
    """Each top burns 20 ms, after a wait as a poll would have."""

    async def top(self, k, partial=False):
        await asyncio.sleep(0)
        until = time.thread_time() + 0.02
        while time.thread_time() < until:
            pass
        return await super().top(k)


@pytest.mark.parametrize("chunked", [False, True])
def test_a_client_that_sends_too_much_gets_to_read_the_reason(served, chunked):
    body = b" " * 20_000_000
    status, answer = served.ask("POST", "/v1/candidates", iter([body]) if chunked else body)
    assert status == 413 and str(limits.BODY_BYTES) in answer["message"]


def test_a_huge_body_is_refused_before_it_is_sent(served, connect):
    sock = connect()
    sock.sendall(b"POST /v1/candidates HTTP/1.1\r\n%bContent-Length: 9999999999\r\n\r\n" % served.head)
    assert read_answer(sock)[0] == 413


def test_a_long_header_is_refused(served):
    status, answer = served.ask("GET", "/v1/best", headers={"X": "x" * 9000})
    assert status == 400 and "too long" in answer["message"]


@pytest.mark.parametrize("sent", [b"", b"\x16", b"GET / HTTP/1.1\r\nX: "])
def test_a_stranger_that_stalls_is_cut_off(served, connect, monkeypatch, sent):
    monkeypatch.setattr(limits, "STRANGER_S", 0.3)
    known, stranger = connect(), connect()
    known.sendall(get(served))
    assert read_answer(known)[0] == 200
    stranger.sendall(sent)
    assert is_cut_off(stranger)
    known.sendall(get(served))
    assert read_answer(known)[0] == 200


def test_a_stalled_upload_is_refused(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "UPLOAD_S", 0.1)
    sock = connect()
    sock.sendall(b"POST /v1/candidates HTTP/1.1\r\n%bContent-Length: 9\r\n\r\n{" % served.head)
    assert read_answer(sock)[0] == 408


def test_stalled_downloads_hold_few_weights_and_not_for_long(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "DOWNLOAD_S", 1.0)
    # So much at once also overdraws the budget of time, which would hide the bound on slots.
    monkeypatch.setattr(limits, "BYTE_PRICE_S", 0)
    monkeypatch.setattr(limits, "TURN_WAIT_S", 60)
    served.api.blob = bytes(16_000_000)
    path = f"/v1/candidates/{next(iter(served.api.entries))}/weights"
    began = time.monotonic()
    for _ in range(limits.DOWNLOADS_IN_FLIGHT):
        connect().sendall(get(served, path.encode()))
    wait_until(lambda: len(served.api.calls) == limits.DOWNLOADS_IN_FLIGHT)
    served.api.blob = b"small"
    assert served.ask("GET", path) == (200, b"small")
    assert time.monotonic() - began > 0.9


def test_stalled_connections_make_room_for_a_client(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 20)
    monkeypatch.setattr(limits, "STRANGER_S", 600)
    stalled = [connect() for _ in range(50)]
    assert served.ask("GET", "/v1/best")[0] == 200
    assert all(map(is_cut_off, stalled[:30]))


def test_more_clients_than_connections_are_all_served(served, client, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 8)
    monkeypatch.setattr(limits, "PLACE_WAIT_S", 600)  # the next test shows that places come back without a wait
    served.api.delay_s = 0.02
    with ThreadPoolExecutor(30) as pool:
        assert {best.fitness for best in pool.map(lambda _: client.best(), range(120))} == {0.38}


def test_a_newcomer_gets_the_place_of_a_client_that_is_answered(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 8)
    for name in ("PLACE_WAIT_S", "EVICTABLE_AFTER_S", "IDLE_S"):
        monkeypatch.setattr(limits, name, 600)

    def is_answered_and_closed(sock):
        sock.sendall(get(served))
        (answer := http.client.HTTPResponse(sock)).begin()
        assert answer.status == 200 and answer.read()
        return answer.will_close

    inside = [connect() for _ in range(8)]
    assert not any(map(is_answered_and_closed, inside))
    (newcomer := connect()).sendall(get(served))
    wait_until(lambda: is_answered_and_closed(inside[0]))
    assert read_answer(newcomer)[0] == 200


def test_a_crowd_costs_those_inside_few_connections_and_those_outside_little_time(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 16)
    monkeypatch.setattr(limits, "PLACE_WAIT_S", 0.3)
    served.api.delay_s = 2
    inside = [connect() for _ in range(16)]
    for sock in inside:
        sock.sendall(get(served))
    wait_until(lambda: len(served.api.calls) == 16)
    assert all(map(is_cut_off, [connect() for _ in range(50)]))
    assert [read_answer(sock)[0] for sock in inside] == [200] * 16
    assert len(select.select(inside, [], [], 0)[0]) <= 5  # the others stay open


@pytest.mark.parametrize("sent", [b"GET", b"\x16"])
def test_an_eviction_while_the_loop_takes_a_connection_over_breaks_nothing(served, connect, monkeypatch, sent):
    made = Connection.connection_made

    def evict_and_go_on(connection, transport):
        connection.abort()
        made(connection, transport)
        connection.buffer_updated(0)

    with monkeypatch.context() as patch:
        patch.setattr(limits, "READ_PRICE_S", limits.BURST_S)  # so that it waits for a turn after its first bytes
        patch.setattr(Connection, "connection_made", evict_and_go_on)
        sock = connect()
        sock.sendall(sent)
        assert is_cut_off(sock)
    assert served.ask("GET", "/v1/best")[0] == 200


def test_a_crowd_that_hangs_up_at_any_point_breaks_nothing(served, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 4)
    monkeypatch.setattr(limits, "EVICTABLE_AFTER_S", 0)
    trust = ssl.create_default_context(cadata=served.run.certificate)

    def hang_up(number):
        with contextlib.suppress(OSError), contextlib.ExitStack() as opened:
            sock = opened.enter_context(served.connect())
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", number % 2, 0))
            sock.settimeout(0.1)
            if number % 3 == 0:
                sock = opened.enter_context(trust.wrap_socket(sock, server_hostname=PEER_NAME))
            sock.sendall((3 * get(served))[: 7 * number % 200])
            time.sleep(number % 5 / 1000)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(hang_up, range(200)))
    assert served.ask("GET", "/v1/best")[0] == 200


def test_one_request_too_many_is_refused_while_the_others_wait(served, connect, monkeypatch):
    monkeypatch.setattr(limits, "REQUESTS_IN_FLIGHT", 5)
    served.api.delay_s = 600
    for _ in range(5):
        connect().sendall(get(served))
    wait_until(lambda: len(served.api.calls) == 5)
    status, answer = served.ask("GET", "/v1/best")
    assert status == 429 and "5 requests" in answer["message"]


def test_a_burst_of_ordinary_use_is_never_refused(served):
    with ThreadPoolExecutor(20) as pool:
        assert set(pool.map(lambda _: served.ask("GET", "/v1/best")[0], range(500))) == {200}


def test_costly_requests_get_their_share_of_the_loop(monkeypatch):
    monkeypatch.setattr(limits, "STRANGER_S", 600)  # on a busy machine they wait long to be read
    with serving(Costly(), make_run()) as served, ThreadPoolExecutor(50) as pool:
        began, before_s = time.monotonic(), loop_cpu_s(served)
        statuses = set(pool.map(lambda _: served.ask("GET", "/v1/top")[0], range(100)))
        share = (loop_cpu_s(served) - before_s) / (time.monotonic() - began)
    assert statuses - {429} == {200}
    assert share < 0.45


def test_costly_requests_beyond_their_share_are_refused(monkeypatch):
    """With next to no share, since a loop that gets little of a busy machine never uses up the usual one."""
    monkeypatch.setattr(limits, "CLIENTS_SHARE", 1e-9)
    with serving(Costly(), make_run()) as served:
        statuses = [served.ask("GET", "/v1/top")[0] for _ in range(4)]  # the burst pays for three at most
    assert (statuses[0], statuses[-1]) == (200, 429)


def test_clients_get_the_most_only_while_the_run_is_finished(monkeypatch):
    monkeypatch.setattr(limits, "CLIENTS_SHARE", 1e-9)
    with serving(Costly(), make_run()) as served:
        served.api.is_finished = True
        assert [served.ask("GET", "/v1/top")[0] for _ in range(5)] == [200] * 5
        served.api.is_finished = False  # it was continued
        assert [served.ask("GET", "/v1/top")[0] for _ in range(4)][-1] == 429


def test_listings_are_paid_for_before_they_are_under_way(served, connect):
    served.api.delay_s = 600
    socks = [connect() for _ in range(40)]
    for sock in socks:
        sock.sendall(get(served, b"/v1/top?k=10000"))
    answered, _, _ = select.select(socks, [], [], 20)
    assert read_answer(answered[0])[0] == 429
    assert 0 < len(served.api.calls) < 20


def test_pipelined_strangers_get_a_bounded_share(served, connect):
    with Client(served.run, served.address) as client:
        client.best()
        for _ in range(20):
            connect().sendall(b"GET /v1/best HTTP/1.1\r\nHost: x\r\n\r\n" * 1500)
        began, before_s = time.monotonic(), loop_cpu_s(served)
        while time.monotonic() - began < 2 or len(served.api.calls) <= 200:
            assert client.best().fitness == 0.38
        assert (loop_cpu_s(served) - before_s) / (time.monotonic() - began) < 0.55


def test_a_known_client_never_waits_for_what_strangers_have_spent(served, connect, monkeypatch):
    """Each stranger's request costs days here, so a client that has to wait for any of it is never answered."""
    turn, strangers = Connection.turn, set()

    async def costly_turn(connection):
        if not connection.trusted:
            connection.budget.charge(1e6)
            strangers.add(connection)
        await turn(connection)

    monkeypatch.setattr(limits, "STRANGER_S", 600)
    monkeypatch.setattr(limits, "TURN_WAIT_S", 600)
    known = connect()
    known.sendall(get(served))
    assert read_answer(known)[0] == 200
    monkeypatch.setattr(Connection, "turn", costly_turn)
    socks = [connect() for _ in range(20)]
    for sock in socks:
        sock.sendall(b"GET /v1/best HTTP/1.1\r\nHost: x\r\n\r\n" * 1500)
    wait_until(lambda: strangers)
    for _ in range(201):
        known.sendall(get(served))
        assert read_answer(known)[0] == 200
    assert not select.select(socks, [], [], 0)[0]


def test_a_burst_of_full_pages_is_refused_and_not_queued(served, connect):
    burst = [connect() for _ in range(60)]
    for sock in burst:
        sock.sendall(get(served, b"/v1/candidates?full=true"))
    statuses = [read_answer(sock)[0] for sock in burst]
    assert set(statuses) == {200, 429} and statuses.count(200) < 30
    assert served.ask("GET", "/v1/best")[0] == 200


def test_pages_that_have_used_up_their_time_leave_the_others_theirs(served, monkeypatch):
    monkeypatch.setattr(limits, "FULL_PAGE_PRICE_S", 3600)
    paths = "/v1/candidates?full=true", "/v1/best", "/v1/top", "/v1/candidates"
    assert [served.ask("GET", path)[0] for path in paths] == [200, 200, 200, 429]
