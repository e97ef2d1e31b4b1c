"""What a client does about peers that go down with its request, and what a server does when a part of it fails."""

import asyncio
import contextlib
import ctypes
import http.client
import socket
import struct
import threading
import time

import numpy as np
import pytest
from msgspec.structs import replace

from evoring import Client
from evoring.cli.target import Target
from evoring.model.errors import Conflict, Deadly, InvalidInput, Outdated, Unsure
from evoring.model.limits import NO_REVISION
from evoring.web import connections, late
from evoring.web.link import Link
from evoring.web.server import serve
from tests.web.fakes import FakeApi, make_run, serving


class Dying(FakeApi):
    """It takes no connection after its first request, which it never answers."""

    async def _note(self, *call):
        self.calls.append(call)
        self.door._tls_for = self._refuse
        self.door.abort_all()
        await asyncio.Event().wait()

    def _refuse(self, ip):
        raise OSError


@pytest.fixture
def dying(monkeypatch):
    doors, make = [], connections.Door.__init__
    made = threading.Semaphore(0)
    monkeypatch.setattr(connections.Door, "__init__", lambda d, *a: (make(d, *a), doors.append(d), made.release())[0])
    with contextlib.ExitStack() as stack:
        peers = []
        for _ in range(6):
            peers.append(stack.enter_context(serving(Dying(), make_run())))
            made.acquire()
            peers[-1].api.door = doors[-1]
        yield peers


@pytest.mark.parametrize(
    ("call", "most"), [(lambda c: c.submit([1]), 3), (lambda c: c.configure({"a": 1}), 2), (Client.best, 3)]
)
def test_a_request_that_kills_its_peer_is_not_passed_round_the_ring(dying, call, most):
    client = Client(make_run(), [each.address for each in dying], patience_s=60)
    with client, pytest.raises(Deadly, match="went down while they served"):
        call(client)
    assert sum(len(each.api.calls) for each in dying) == most


def test_a_start_goes_on_to_the_peer_that_stays_up(dying, served):
    with Client(make_run(), [*(each.address for each in dying), served.address], patience_s=60) as client:
        client.start(3)
    assert [each.api.calls for each in (*dying, served)] == [[("start", 3)]] * 7


def test_so_does_the_request_for_its_ticket(dying, served, monkeypatch):
    monkeypatch.setattr(Dying, "ticket", Dying._note)
    with Client(make_run(), [*(each.address for each in dying), served.address], patience_s=60) as client:
        assert client.ticket(3) == "1@here"
    assert [len(each.api.calls) for each in dying] == [1] * 6


def test_a_command_that_keeps_trying_gives_such_a_request_up_too(dying, monkeypatch):
    monkeypatch.setattr(Target, "load_run", lambda *_: make_run())
    with pytest.raises(Unsure):
        Target(tuple(each.address for each in dying), wait=60).insist(None, lambda c: c.configure({"a": 1}))
    assert sum(len(each.api.calls) for each in dying) == 2


def test_a_submit_whose_connection_is_forgotten_is_sent_again(served, monkeypatch):
    """A filter that drops all that comes to the socket stands for the firewall."""

    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    attach_filter = socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(drop_all))  # SO_ATTACH_FILTER
    try:
        with socket.socket() as probe:
            probe.setsockopt(*attach_filter)
    except PermissionError:
        pytest.skip("this kernel lets only root filter a TCP socket")
    wait, forgotten = Link._wait_while_alive, []

    def forget_the_first(link, sock):
        if not forgotten:
            forgotten.append(sock)
            sock.setsockopt(*attach_filter)
            served.loop.call_soon_threadsafe(answer.set)
        wait(link, sock)

    async def answer_later(*call):
        served.api.calls.append(call)
        await answer.wait()

    answer, served.api._note = asyncio.Event(), answer_later
    monkeypatch.setattr(Link, "_wait_while_alive", forget_the_first)
    with Client(served.run, served.address, timeout_s=3) as client:
        assert client.submit([1]).id in served.api.entries
    assert served.api.calls.count(("submit", [1])) == 2


def test_a_command_names_a_revision_and_follows_the_rings(served, client):
    named = []

    async def stop(revision, id):
        named.append(revision)
        if revision != 6:
            raise Outdated(6)

    served.api.stop = stop
    client.stop()
    client.stop()
    assert named == [NO_REVISION, 6] * 2


def test_a_stop_goes_past_a_peer_that_knows_of_no_start(served):
    served.api.error = Conflict("not started")
    with serving(FakeApi(), served.run) as member, Client(served.run, [served.address, member.address]) as client:
        client.stop()
        assert member.api.calls == [("stop",)]


def test_numpys_numbers_are_sent_and_other_mistakes_are_refused_by_name(served, client):
    client.submit({"f": np.float64(1.5), "s": np.str_("a")})
    client.configure({"archive.size": np.int64(3)})
    assert served.api.calls[:2] == [("submit", {"f": 1.5, "s": "a"}), ("configure", {"archive.size": 3})]
    assert len(client.top(np.int64(2)).candidates) == 2
    for mistake in (lambda: client.top(2.5), lambda: client.get(7), lambda: client.drain(object())):
        with pytest.raises(InvalidInput):
            mistake()


def test_every_metric_names_its_run(client):
    samples = [line for line in client.metrics().splitlines() if not line.startswith("#")]
    assert any(line.startswith("process_") for line in samples)
    assert [line for line in samples if 'run="one"' not in line] == []


def test_a_stranger_cannot_get_the_token_by_relaying_a_live_peers_proof(served):
    heard = []

    def relay(listener):
        with listener.accept()[0] as sock, contextlib.closing(http.client.HTTPConnection(served.address)) as peer:
            peer.request("GET", sock.recv(4096).split()[1].decode())
            proof = peer.getresponse().read()
            sock.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(proof), proof))
            heard.append(sock.recv(4096))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=relay, args=(listener,))).start()
        token_only = replace(served.run, certificate="", secret="")
        with pytest.raises(InvalidInput, match="the token was not sent"):
            Client(token_only, f"127.0.0.1:{listener.getsockname()[1]}").best()
        thread.join()
    assert heard == [b""]


def test_http_goes_on_after_a_handshake_whose_code_could_not_be_read(served, client, monkeypatch):
    async def fail(module):
        raise ModuleNotFoundError(module)

    with monkeypatch.context() as patch, pytest.raises(Unsure):
        patch.setattr(late, "load", fail)
        client.best()
    assert client.best().fitness == 0.38


def test_a_door_that_fails_ends_the_server_with_its_error(monkeypatch):
    async def fail(*_):
        raise ZeroDivisionError

    async def main():
        async with serve(FakeApi(), make_run(), socket.create_server(("127.0.0.1", 0))):
            await asyncio.sleep(10)
            pytest.fail("it went on")

    monkeypatch.setattr(connections.Door, "admit", fail)
    with pytest.raises(ExceptionGroup) as failure:
        asyncio.run(main())
    assert failure.group_contains(ZeroDivisionError)


def test_old_connections_to_one_frozen_peer_are_not_three_crashes(served):
    is_frozen = threading.Event()
    with Client(served.run, served.address, timeout_s=0.3, patience_s=60) as client:
        client.best()
        (link,) = client._links
        patient = Link(served.run, link.endpoint, 60)
        for connection in [patient._connect() for _ in range(6)]:
            connection.sock.settimeout(0.3)
            link._idle.append(connection)
        served.loop.call_soon_threadsafe(lambda: (is_frozen.set(), time.sleep(3)))
        assert is_frozen.wait(60)
        assert client.submit([1]).id in served.api.entries
