"""A command whose answer is lost is repeated, and takes effect once."""

import pytest

from evoring import Client
from evoring.cli.target import Target
from evoring.model.errors import NotRepeated, Unsure
from evoring.peer.membership.config import COMMANDS_KEPT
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


@pytest.mark.parametrize("by_new_clients", [False, True])
def test_one_that_the_ring_may_have_forgotten_is_not_repeated(ring, client, lose_an_answer, by_new_clients):
    def change(anyone):
        return anyone.configure({"archive.size": 5})

    lose_an_answer(lambda: [client.configure({"archive.size": 7}) for _ in range(COMMANDS_KEPT)])
    with pytest.raises(NotRepeated, match="cannot tell whether this one took effect"):
        Target(at=[ring.at[-1]], wait=60).insist(str(ring.run_file), change) if by_new_clients else change(client)
    assert client.status().settings == {"archive.size": 7}

    with Client(ring.run, [ring.free_address(), ring.at[-1]]) as first_meets_a_dead_peer:
        assert change(first_meets_a_dead_peer) == {"archive.size": 5}


def test_one_that_the_ring_just_remembers_succeeds(client, lose_an_answer):
    lose_an_answer(lambda: [client.configure({"archive.size": 7}) for _ in range(COMMANDS_KEPT - 1)])
    assert client.configure({"archive.size": 5}) == {"archive.size": 7}
