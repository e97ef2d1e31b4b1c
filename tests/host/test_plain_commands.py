"""A command that names no revision, as from `curl`, does not undo a later one if its client has given up unheard."""

import ctypes
import json
import socket
import struct
import subprocess
import time
from contextlib import closing

import pytest

from evoring.client import Client
from evoring.model.errors import Outdated
from evoring.web import limits
from tests.host.support import wait_for
from tests.host.test_process import OnePeer, held  # noqa: F401
from tests.web.fakes import FakeApi, make_run, read_answer, serving

SO_ATTACH_FILTER = 26
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


@pytest.fixture
def one(tmp_path, held):  # noqa: F811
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


def test_one_whose_client_is_out_of_reach_is_not_carried_out(one):
    """The client's machine drops all that comes, as when the network lets a request through and then no more."""
    with closing(connect(one)) as late:
        late.sendall(request(one, "GET", "/v1/peer", ""))
        assert read_answer(late)[0] == 200
        one.client.change_stop_rules({"evaluations": 3_000_000})
        late.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
        late.sendall(request(one))
        for _ in range(20):
            time.sleep(0.1)
            assert one.client.status().stop.evaluations == 3_000_000


def test_one_that_a_proxy_holds_back_does_not_undo_a_later_one(one):
    """A proxy acknowledges in its client's place."""
    with closing(connect(one)) as late, Client(one.run, one.http, patience_s=60) as later:  # accepted in this order
        later.change_stop_rules({"evaluations": 3_000_000})
        time.sleep(limits.PROMPT_S)
        late.sendall(request(one))
        assert read_answer(late)[0] == 503
    assert one.client.status().stop.evaluations == 3_000_000


def test_one_that_is_only_slow_is_carried_out_and_so_is_the_next_on_its_connection(one):
    with closing(connect(one)) as slow:
        time.sleep(limits.PROMPT_S)
        for evaluations in (2_000_000, 4_000_000):
            slow.sendall(request(one, body=json.dumps({"evaluations": evaluations})))
            status, rules = read_answer(slow)
            assert (status, rules["evaluations"]) == (200, evaluations)
            one.client.change_stop_rules({"evaluations": 3_000_000})


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_curl_gets_one_whole_answer(one, scheme):
    token, url = f"Authorization: Bearer {one.run.api_token}", f"{scheme}://{one.http}/v1/stop-rules"
    command = ["curl", "-sSki", "--noproxy", "*", "--retry", "5", "-XPATCH", "-H", token, url, "-d"]
    answer = subprocess.run([*command, '{"evaluations": 5000000}'], capture_output=True, text=True, check=True).stdout
    assert answer.count("HTTP/1.1 200 OK\n") == 1
    assert json.loads(answer.rpartition("\n\n")[2])["evaluations"] == 5_000_000


def test_one_that_meets_a_newer_revision_is_tried_again_but_not_for_ever():
    named, api = [], FakeApi(peers=3)

    async def stop(revision, id):
        named.append(revision)
        if revision < latest:
            raise Outdated(revision + 1)

    api.stop = stop
    with serving(api, make_run(3)) as served:
        latest = 2
        assert (served.ask("POST", "/v1/stop"), named) == ((200, {}), [0, 1, 2])
        latest = 100
        assert served.ask("POST", "/v1/stop")[0] == 503
