"""The peers of a dead machine that had no votes never keep the others from retiring it."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving, Member, Newcomer
from evoring.peer.membership.place import Place
from evoring.proving.faults import Join, Leave, Partition, Retire, SlowDisk
from tests.peer.fixtures.changing_rings import ring
from tests.peer.fixtures.configure import follow
from tests.peer.watched import events, watch

WIDE = range(3, 9)


def beside_three(votes):
    """Three machines of one peer, and one of six."""
    small = [Member(id, 0, voter=True, place=Place(host=f"small {id}")) for id in range(3)]
    wide = [Member(id, 0, voter=at < votes, place=Place(host="wide")) for at, id in enumerate(WIDE)]
    return Config.of_members([*small, *wide], 9)


def joined_by_two(config):
    config = config.joined(Newcomer(None, id, id, Place(host=f"new {id}")) for id in (9, 10)).succeeding(config)
    return config.changed([9, 10], voter=True).succeeding(config)


def drained(config):
    return config.changed(WIDE, leaving=Leaving.DRAINED, voter=False).succeeding(config)


@pytest.mark.parametrize(
    ("config", "up"),
    [
        (joined_by_two(beside_three(2)), [0, 1, 9, 10]),
        (beside_three(2).without([3]).succeeding(beside_three(2)), [0, 1, 2]),
        (drained(beside_three(2)), [0, 1, 2]),
        (beside_three(0), [0, 1, 2]),
        (joined_by_two(beside_three(0)), [0, 1, 9, 10]),
    ],
    ids=["replaced", "one by one", "drained", "joining", "joining and replaced"],
)
def test_the_other_machines_are_the_larger_side(config, up):
    assert config.is_larger_side(peerset.of(up)) and config.may_retire_others(peerset.of(up))
    assert not config.is_larger_side(config.everyone - peerset.of(up))


def test_an_observer_counts_again_once_it_has_voted():
    config = joined_by_two(beside_three(2))
    assert list(config.uncounted) == [5, 6, 7, 8]
    assert list(config.changed([5], voter=True).succeeding(config).uncounted) == [6, 7, 8]


def test_a_few_voters_still_cannot_give_up_a_crowd_of_new_machines():
    config = beside_three(0).placed({id: Place(host=f"new {id}") for id in WIDE})
    assert not config.may_retire_others(peerset.of(range(3)))


def on(hosts, *faults, **more):
    scenario = ring(sum(hosts) - more.get("spare", 0), *faults, **more)
    return replace(scenario, ring=replace(scenario.ring, hosts=hosts))


def test_it_is_retired_after_its_replacement_has_joined():
    """The cut, which is long over, has the checker count the sides."""
    wide = 0, 1, 2, 3, 4
    faults = Leave(at_s=8, victims=wide), Join(at_s=11, victims=(7,)), Retire(at_s=22, victims=wide)
    run = watch(on((5, 1, 1, 1), Partition(at_s=0, for_s=0.1, victims=(0,)), *faults, spare=1, duration_s=28))
    assert {event.fields["peer"] for event in events(run, "retired") if event.time < run.zero_s + 28} == set(wide)


def test_a_slow_observer_is_passed_over():
    async def script(stage, machines):
        await asyncio.sleep(9)
        return machines[3].processes[0].peer.node.ctx.config.observers

    run, observers = follow(on((4, 1, 1), SlowDisk(at_s=10, for_s=18, victims=(3,), sync_s=5), duration_s=28), script)
    assert 3 in observers and [each.peer for each in events(run, "slow")] == [3]
