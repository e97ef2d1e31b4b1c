"""A command whose answer is lost is repeated, and takes effect once."""

import pytest

from evoring import Client
from evoring.cli.target import Target
from evoring.model.errors import Unsure
from evoring.web.link import Link
from tests.ring.harness import until, write_search


@pytest.fixture
def ring(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    return ring


@pytest.fixture
def client(ring):
    with Client(ring.run, ring.at[-1], patience_s=60) as client:
        yield client


@pytest.fixture
def lose_an_answer(monkeypatch):
    """That of the next command which succeeds, after something else has happened."""

    def lose(meanwhile):
        exchange = Link.exchange

        def lossy(link, request):
            status, body = exchange(link, request)
            if status != 200 or not request.commands:
                return status, body
            monkeypatch.setattr(Link, "exchange", exchange)
            meanwhile()
            raise Unsure("no answer in time")

        monkeypatch.setattr(Link, "exchange", lossy)

    return lose


def await_finish(client):
    until(lambda: client.status().state == "finished", "the finish")


def test_a_repeated_change_does_not_undo_a_later_one(ring, client, lose_an_answer):
    lose_an_answer(lambda: client.change_stop_rules({"evaluations": 1_000_000}))
    assert client.change_stop_rules({"evaluations": 200_000}).evaluations == 1_000_000
    lose_an_answer(lambda: client.configure({"archive.size": 7}))
    target = Target(at=[ring.at[-1]], wait=60)
    assert target.insist(str(ring.run_file), lambda anew: anew.configure({"archive.size": 5})) == {"archive.size": 7}


def test_a_repeated_stop_or_continue_does_not_undo_the_other(client, lose_an_answer):
    lose_an_answer(lambda: (await_finish(client), client.continue_run()))
    client.stop()
    assert client.status().stop_reason is None
    client.stop()
    await_finish(client)
    lose_an_answer(lambda: (client.stop(), await_finish(client)))
    client.continue_run()
    assert client.status().state == "finished"
