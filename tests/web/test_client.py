import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from evoring import Client
from evoring.client import dashboard_link
from evoring.model.errors import Conflict, EvaluationFailed, InvalidInput, NotFound, Unsure
from evoring.model.search import StopRules
from evoring.web.link import Endpoint
from tests.web.fakes import FakeApi, make_run, serving


@pytest.fixture
def second(served):
    with serving(FakeApi(), served.run) as second:
        yield second


@pytest.fixture
def dead():
    """The address of a port that is ours, and refuses connections."""
    with socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{sock.getsockname()[1]}"


@pytest.fixture
def frozen():
    """The address of a port that takes connections and never answers, as a paused peer does."""
    with socket.create_server(("127.0.0.1", 0)) as sock:
        yield f"127.0.0.1:{sock.getsockname()[1]}"


@pytest.mark.parametrize("scheme", ["", "https://"])
def test_reads_give_what_the_peer_holds(served, scheme):
    api = served.api
    winner = max(api.entries.values(), key=lambda entry: entry.fitness)
    with Client(served.run, scheme + served.address) as client:
        assert client.best().structure == winner.structure
        assert [each.fitness for each in client.top(2).candidates] == [0.38, 0.36]
        assert client.get(winner.id, local=True) == winner
        assert api.calls[-1] == ("get", winner.id, True)
        assert client.weights(winner.id) == api.blob
        assert [each.id for each in client.archive()] == sorted(api.entries)
        described = [(each.id, each.structure) for page in client.full_pages() for each in page.candidates]
        assert described == [(id, api.entries[id].structure) for id in sorted(api.entries)]
        assert client.status().down == api.down
        assert client.ring().members == api.members
        assert client.this_peer().restart.outcome == "new"
        assert len(client.islands().islands[0]) == 20
        assert "evoring_peer_outbox" in client.metrics()
        assert client.submit({"a": [1, "é"]}).holders == [0, 1, 2]


def test_commands_reach_the_peer(served, client):
    rules = StopRules(evaluations=5, target_fitness=0.0)
    client.start()
    client.set_stop_rules(rules)
    client.retire(7)
    client.stop()
    assert served.api.calls == [("start", None), ("set_stop_rules", rules, False), ("retire", 7), ("stop",)]
    served.api.calls.clear()
    client.start(min_peers=3)
    client.drain(700, 2)
    client.change_stop_rules({"evaluations": None}, confirm=True)
    client.continue_run()
    client.configure({"islands.count": 2})
    with pytest.raises(InvalidInput):
        client.change_stop_rules({"duration_s": float("inf")})
    assert [call for call in served.api.calls if call[0] != "status"] == [
        ("start", 3),
        ("drain", 700, 2),
        ("change_stop_rules", {"evaluations": None}, True),
        ("resume", {}),
        ("configure", {"islands.count": 2}),
    ]


@pytest.mark.parametrize("kind", [InvalidInput, NotFound, Conflict, EvaluationFailed, Unsure])
def test_errors_keep_their_kind_and_message(served, client, kind):
    served.api.error = kind("the reason")
    with pytest.raises(kind, match="the reason"):
        client.submit(1)


def test_a_miss_names_the_unreachable_and_is_final(served, second):
    with Client(served.run, [served.address, second.address]) as client, pytest.raises(NotFound) as miss:
        client.get("00" * 16)
    assert miss.value.unreachable == (4, 5)
    assert not second.api.calls


def test_moves_past_dead_frozen_foreign_and_unsure_peers_and_stays(served, second, dead, frozen):
    served.api.error = Unsure("no majority")
    with serving(FakeApi(), make_run(name="other")) as foreign:
        addresses = [dead, frozen, foreign.address, served.address, second.address]
        with Client(served.run, addresses, timeout_s=1) as client:
            assert client.best() == client.best()
            assert client.address == second.address
    assert len(served.api.calls) == 1


def test_when_nobody_answers_it_says_why_for_each(served, dead):
    served.api.error = Unsure("no majority")
    with Client(served.run, [dead, served.address]) as client, pytest.raises(Unsure) as error:
        client.best()
    assert str(error.value) == f"{dead}: Connection refused; {served.address}: no majority"


def test_patience_outlasts_an_unsure_spell(served):
    served.api.error = Unsure("not yet")
    threading.Timer(0.3, setattr, (served.api, "error", None)).start()
    with Client(served.run, served.address, patience_s=30) as client:
        client.start()
    assert len(served.api.calls) > 1


def test_a_submit_moves_on_from_a_peer_that_is_done_or_frozen(served, second, frozen):
    served.api.error = Conflict("done")
    with Client(served.run, [served.address, frozen, second.address], timeout_s=0.5) as client:
        assert client.submit([1]).id in second.api.entries


def test_a_submit_may_take_longer_than_the_timeout(served):
    served.api.delay_s = 1.5
    with Client(served.run, served.address, timeout_s=0.6) as client:
        client.submit([1])
    assert served.api.calls.count(("submit", [1])) == 1


@pytest.mark.parametrize("scheme", ["", "https://"])
def test_a_restarted_peer_is_called_again(scheme):
    run = make_run()
    with serving(FakeApi(), run) as first:
        client = Client(run, scheme + first.address)
        before = client.best()
    with serving(FakeApi(), run, first.port), client:
        assert client.best() == before


def test_threads_share_a_client(served, client):
    ids = list(served.api.entries) * 10
    with ThreadPoolExecutor(8) as pool:
        assert [entry.id for entry in pool.map(client.get, ids)] == ids


def test_bad_arguments_never_leave_the_client(served, client):
    with pytest.raises(InvalidInput, match="nan"):
        client.submit({"x": float("nan")})
    with pytest.raises(InvalidInput, match="hex digits"):
        client.get("../stop")
    assert not served.api.calls


@pytest.mark.parametrize(
    "address", ["", "host", "host:x", "host:99999", ":80", "a b:80", "[::1:80", "a..b:1", "ftp://a:1"]
)
def test_a_wrong_address_is_named(address):
    with pytest.raises(InvalidInput, match="HOST:PORT"):
        Client(make_run(), [address])


def test_clear_text_is_only_for_loopback():
    run = make_run()
    assert Endpoint.parse("0.0.0.0:80").url == "http://127.0.0.1:80"
    assert Endpoint.parse("[::1]:80").url == "http://[::1]:80"
    assert Endpoint.parse("192.0.2.1:80").url == "https://192.0.2.1:80"
    assert Endpoint.parse("host7:80").url == "https://host7:80"
    with pytest.raises(InvalidInput, match="clear text"):
        dashboard_link(run, "http://192.0.2.1:80")


@pytest.mark.parametrize(
    ("statement", "unwanted"),
    [
        ("import evoring", "http.client ssl"),
        ("from evoring import Client", "aiohttp cryptography asyncio numpy"),
        ("import evoring.web.server", "prometheus_client cryptography.x509 numpy"),
    ],
)
def test_imports_stay_light(statement, unwanted):
    check = f"{statement}; import sys; print(*[name for name in {unwanted.split()} if name in sys.modules])"
    assert subprocess.check_output([sys.executable, "-c", check], text=True).strip() == ""
