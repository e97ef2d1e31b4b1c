"""A backup of a live ring calls no rank exact at which it lacks a result of its own history (P8)."""

import itertools

import pytest
from msgspec.structs import replace

from evoring.model.candidate import ID_BYTES
from evoring.model.record import REF_BYTES
from evoring.peer.inventory import Held
from evoring.peer.storage.archive import Retention
from evoring.results.backup import taking
from evoring.results.backup.folder import Backup
from evoring.results.backup.writer import writing
from evoring.results.collect import from_seal
from evoring.results.history import history_of
from tests.ring.harness import until, write_search

GONE = b"x" * REF_BYTES
NEAR_THE_PEAK = [0.25 + step * 1e-12 for step in range(1, 6)]  # far nearer than the search gets


@pytest.fixture
def ring(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path / "project"), 3)
    ring.start()
    ring.await_evaluations(0, 20)
    return ring


def back_up(ring, path):
    with writing(path, ring.run) as writer:
        assert writer.commit(*taking.from_ring(ring.anyone, writer, 30, print)).lacks == []
    return from_seal(ring.run, Backup.open(path), 20), history_of(ring.run, Backup.open(path))


def test_a_result_that_is_made_after_the_inventories_is_not_in_its_history(ring, tmp_path, monkeypatch):
    look, better = taking._Ring.look, (0.25 + 1e-9 / step for step in itertools.count(1))

    def find_a_best_first(*arguments):
        id = ring.anyone.submit({"x": next(better)}).id
        until(lambda: any(row.id == id for row in ring.anyone.history()), "its row")
        look(*arguments)

    monkeypatch.setattr(taking._Ring, "look", find_a_best_first)
    found, history = back_up(ring, tmp_path / "backup")
    exact = found.candidates[: found.exact_to]
    assert exact and found.notes == []
    assert {row.id for row in history if row.fitness > exact[-1].fitness} <= {each.id for each in exact}
    assert history.missing == 0


def test_an_inventory_has_all_that_its_peer_had_counted(ring):
    client = ring.clients[0]
    with taking._Peer(ring.run, 0, [client.address]) as peer:
        for _ in range(5):
            ring.await_evaluations(0, 3)
            counted = next(each.evaluations for each in client.ring(member=True).members if each.id == 0)
            own = dict((inventory := peer.inventory()).states)[0]
            assert own.head.stamp.vector.evaluations >= counted or inventory.unsaved


@pytest.mark.parametrize("how", ["displaced", "unsaved"])
def test_no_rank_is_exact_from_a_leader_down_that_could_not_be_fetched(ring, tmp_path, monkeypatch, how):
    best = [ring.anyone.submit({"x": x}).id for x in NEAR_THE_PEAK]
    inventory, fitness = taking._Peer.inventory, -2.5e-12

    def with_one_more(peer):
        found = inventory(peer)
        if how == "unsaved":
            return replace(found, unsaved=[(fitness, GONE[:ID_BYTES])])
        return replace(found, held=[*found.held, Held(GONE, fitness, 100, Retention.LEADER)])

    monkeypatch.setattr(taking._Peer, "inventory", with_one_more)
    found, _ = back_up(ring, tmp_path / "backup")
    assert [each.id for each in found.candidates[:5]] == best
    assert (found.exact_to, found.notes) == (2, [])


def test_it_does_without_a_leader_that_came_after_its_history(ring, tmp_path, monkeypatch):
    """A lower one, which it has missed, makes it go on to the rounds that list the later one."""
    best = [ring.anyone.submit({"x": x}).id for x in NEAR_THE_PEAK]
    inventory, turns = taking._Peer.inventory, itertools.count()

    def with_more(peer):
        found, more = inventory(peer), [Held(GONE, -4.5e-12, 100, Retention.LEADER)]
        if peer.id == 0 and next(turns) > 1:
            more.append(Held(b"y" * REF_BYTES, 0.0, 100, Retention.LEADER))
        return replace(found, held=[*found.held, *more])

    monkeypatch.setattr(taking._Peer, "inventory", with_more)
    found, _ = back_up(ring, tmp_path / "backup")
    assert next(turns) > 2
    assert ([each.id for each in found.candidates[: found.exact_to]], found.notes) == (best[:4], [])
