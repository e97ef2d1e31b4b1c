"""Reads that ask only a committee are as strict as those that ask a majority (P4)."""

import itertools
from random import Random

import msgspec
import pytest

from evoring.peer.consensus import committee as quorums
from evoring.peer.consensus import register
from evoring.peer.consensus.committee import committee, meets_every_read_quorum, read_quorum
from evoring.peer.consensus.run_state import Best, RunState
from evoring.peer.membership import peerset
from evoring.proving.faults import Fault
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.watched import calm, evolving


@pytest.fixture
def three_of_four(monkeypatch):
    monkeypatch.setattr(quorums, "READ_QUORUM", 3)
    monkeypatch.setattr(quorums, "SPARE", 1)
    committee.cache_clear()
    yield
    committee.cache_clear()


def reads_across_a_cut():
    """A new best is read on the larger side, and then the committee, on the smaller, is asked. Also after the heal."""
    victims = list(committee(peerset.of(range(11))))
    faults = msgspec.convert([{"kind": "partition", "at_s": 6, "for_s": 8, "victims": victims}], tuple[Fault, ...])
    record = Best(1e9, bytes(16), b"0")

    async def script(stage, machines):
        nodes = evolving(machines)
        smaller, larger = nodes[victims[0]], nodes[min(set(nodes) - set(victims))]

        async def ask(node, read):
            task = node.ctx.spawn(read)
            while not task.done():
                await sleep(stage, 0.01)
            run_state = getattr(task.result(), "run_state", task.result())
            return "refused" if run_state is None else "new" if run_state.best == record else "old"

        await sleep(stage, 3)
        assert await ask(smaller, smaller.register.read_with_writeback(caught_up=True)) == "old"
        while smaller.ctx.members.margin == 5:
            await sleep(stage, 0.1)
        larger.register.merge(RunState(best=record))
        shown = await ask(larger, larger.register.read_with_writeback(caught_up=True))
        confirmed = await ask(smaller, smaller.register.confirm())
        await sleep(stage, 15)
        return shown, confirmed, await ask(larger, larger.register.read_with_writeback(caught_up=True))

    return follow(calm(11, faults=faults, workload=Shape(cost_s=100, fill_cost_s=100), duration_s=30), script)[1]


@pytest.mark.parametrize("count", range(1, 11))
def test_a_quorum_is_exactly_what_shares_a_peer_with_every_read_quorum(three_of_four, count):
    voters = peerset.of(range(0, 3 * count, 3))
    reads = [peerset.of(each) for each in itertools.combinations(list(committee(voters)), read_quorum(voters))]
    assert reads and not committee(voters) - voters
    for size in range(count + 1):
        for peers in map(peerset.of, itertools.combinations(list(voters), size)):
            assert meets_every_read_quorum(peers, voters) == all(peers & read for read in reads)


@pytest.mark.parametrize("count", range(1, 41))
def test_up_to_forty_voters_every_majority_is_a_quorum(count):
    voters = peerset.of(range(count))
    others_first = sorted(range(count), key=lambda id: id in committee(voters))
    assert meets_every_read_quorum(peerset.of(others_first[: count // 2 + 1]), voters)


def test_in_a_large_ring_a_majority_of_neighbouring_ids_or_a_random_60_percent_is_one():
    voters, rng = peerset.of(range(600)), Random(0)
    arcs = (peerset.of(id % 600 for id in range(first, first + 301)) for first in range(600))
    samples = (peerset.of(rng.sample(range(600), 360)) for _ in range(2000))
    assert all(meets_every_read_quorum(peers, voters) for peers in (*arcs, *samples))


def test_a_majority_without_the_committee_refuses_rather_than_overtake_it(three_of_four):
    assert reads_across_a_cut() == ("refused", "old", "new")


def test_the_best_would_fall_if_a_majority_were_enough(three_of_four, monkeypatch):
    monkeypatch.setattr(register, "meets_every_read_quorum", lambda *_: True)
    assert reads_across_a_cut() == ("new", "old", "new")
