"""A command that names no revision, as from `curl`, does not undo a later one if its client has given up unheard."""

import asyncio
import json
import select
import socket
import subprocess
import threading
import time
from contextlib import closing

import pytest

from evoring.client import Client
from evoring.model.errors import Outdated
from tests.host.fixtures.process import OnePeer
from tests.host.support import wait_for
from tests.web.fakes import FakeApi, make_run, read_answer, serving

LATER_S = 0.1  # more than the kernel's times may be off
FIN_WAIT2 = 5  # the state of a socket whose hang-up has been acknowledged


@pytest.fixture
def one(tmp_path, held):
    one = OnePeer(tmp_path, held)
    one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    one.client = held.enter_context(Client(one.run, one.http, patience_s=60))
    one.client.change_stop_rules({"evaluations": 1_000_000})
    return one


def connect(one):
    host, port = one.http.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def request(one, method="PATCH", path="/v1/stop-rules", body='{"evaluations": 2000000}'):
    head = f"Host: x\r\nAuthorization: Bearer {one.run.api_token}\r\nContent-Length: {len(body)}"
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n\r\n{body}".encode()


def test_one_that_a_proxy_holds_back_does_not_undo_a_later_one(one):
    with closing(connect(one)) as late, Client(one.run, one.http, patience_s=60) as later:  # accepted in this order
        time.sleep(LATER_S)
        later.change_stop_rules({"evaluations": 3_000_000})
        late.sendall(request(one))
        assert read_answer(late)[0] == 503
    assert one.client.status().stop.evaluations == 3_000_000


def test_one_that_is_only_slow_is_carried_out_and_so_is_the_next_on_its_connection(one):
    with closing(connect(one)) as slow:
        time.sleep(1)
        for evaluations in (2_000_000, 4_000_000):
            slow.sendall(request(one, body=json.dumps({"evaluations": evaluations})))
            status, rules = read_answer(slow)
            assert (status, rules["evaluations"]) == (200, evaluations)


def test_one_that_the_network_delays_on_a_kept_connection_is_carried_out_only_if_it_is_repeated(one):
    with closing(connect(one)) as late:
        late.sendall(request(one, "GET", "/v1/peer", ""))
        assert read_answer(late)[0] == 200
        time.sleep(LATER_S)
        one.client.change_stop_rules({"evaluations": 3_000_000})
        time.sleep(LATER_S)
        for status, evaluations in ((503, 3_000_000), (200, 2_000_000)):
            late.sendall(request(one))
            assert (read_answer(late)[0], one.client.status().stop.evaluations) == (status, evaluations)


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_curl_gets_one_whole_answer(one, scheme):
    token, url = f"Authorization: Bearer {one.run.api_token}", f"{scheme}://{one.http}/v1/stop-rules"
    command = ["curl", "-sSki", "--noproxy", "*", "--retry", "5", "-XPATCH", "-H", token, url, "-d"]
    answer = subprocess.run([*command, '{"evaluations": 5000000}'], capture_output=True, text=True, check=True).stdout
    assert "100 Continue" not in answer and answer.count("HTTP/1.1 200 OK\n") == 1
    assert json.loads(answer.rpartition("\n\n")[2])["evaluations"] == 5_000_000


def test_one_that_meets_a_newer_revision_is_not_tried_again():
    named, api = [], FakeApi(peers=3)

    async def stop(revision, id):
        named.append(revision)
        raise Outdated(revision + 2)

    api.stop = stop
    with serving(api, make_run(3)) as served:
        assert (served.ask("POST", "/v1/stop")[0], named) == (503, [0])


def test_one_that_lay_in_a_kept_connection_while_its_peer_learnt_of_another_is_not_carried_out():
    api, is_paused, has_sent = FakeApi(peers=3), threading.Event(), threading.Event()

    def pause():
        is_paused.set()
        has_sent.wait(60)
        time.sleep(LATER_S)
        learnt = 2, time.monotonic()
        api.revision = lambda: learnt

    with serving(api, make_run(3)) as served, closing(socket.create_connection(("127.0.0.1", served.port), 60)) as kept:
        kept.sendall(request(served, "GET", "/v1/status", ""))
        assert read_answer(kept)[0] == 200
        served.loop.call_soon_threadsafe(pause)
        assert is_paused.wait(60)
        kept.sendall(request(served, "POST", "/v1/stop", ""))
        has_sent.set()
        assert read_answer(kept)[0] == 503
        kept.sendall(request(served, "POST", "/v1/stop", ""))
        assert read_answer(kept)[0] == 200


def test_one_whose_client_has_hung_up_on_a_paused_peer_is_not_carried_out():
    api, is_paused, has_hung_up = FakeApi(peers=3), threading.Event(), threading.Event()
    with serving(api, make_run(3)) as served, closing(socket.create_connection(("127.0.0.1", served.port), 60)) as sock:
        sock.sendall(request(served, "GET", "/v1/status", ""))
        assert read_answer(sock)[0] == 200
        before = list(api.calls)
        served.loop.call_soon_threadsafe(lambda: is_paused.set() or has_hung_up.wait(60))
        assert is_paused.wait(60)
        sock.sendall(request(served, "POST", "/v1/stop", ""))
        sock.shutdown(socket.SHUT_WR)
        wait_for(lambda: sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == FIN_WAIT2)
        has_hung_up.set()
        while sock.recv(4096):
            pass
        assert api.calls == before


@pytest.mark.parametrize("version", [b"1.1", b"1.0"])
def test_nothing_goes_out_before_the_command_is_done(version):
    """Perl's LWP takes a lone first byte for a success, and Node's fetch() throws at an unasked `100 Continue`."""
    api, has_begun = FakeApi(peers=3), threading.Event()

    async def stop(revision, id):
        has_begun.set()
        await asyncio.Event().wait()

    api.stop = stop
    with serving(api, make_run(3)) as served, closing(socket.create_connection(("127.0.0.1", served.port), 60)) as sock:
        sock.sendall(request(served, "POST", "/v1/stop", "").replace(b"1.1", version, 1))
        assert has_begun.wait(60)
        assert not select.select([sock], [], [], 0)[0]
