"""In a ring of three machines or more, none has half of the votes: journal/votes-by-machine.md."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from evoring.proving.faults import Join, Kill, Leave, Partition, Preempt, Retire
from tests.peer.fixtures.changing_rings import ring
from tests.peer.fixtures.founding import play
from tests.peer.watched import events, evolving, watch

WIDE = 0, 1, 2, 3


def on(hosts, *faults, spare=0, duration_s=30):
    scenario = ring(sum(hosts) - spare, *faults, spare=spare, duration_s=duration_s)
    return replace(scenario, ring=replace(scenario.ring, hosts=hosts))


def votes(config):
    return sorted(Counter(config.place_of(id).host for id in config.voters).values(), reverse=True)


def votes_at(scenario, *times):
    found = {}

    def look(stage, machines):
        if (now := round(stage.now())) in times:
            found[now] = votes(evolving(machines)[0].ctx.config)

    watch(scenario, look)
    return [found[each] for each in times]


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        ((4, 1, 1), [1, 1, 1]),
        ((4, 1, 1, 1, 1), [3, 1, 1, 1, 1]),
        ((4, 3, 1), [3, 3, 1]),
        ((3, 3, 1), [3, 3, 1]),
        ((4, 1), [4, 1]),
    ],
)
def test_a_machine_gives_up_only_the_votes_that_it_must(hosts, expected):
    assert votes_at(on(hosts, duration_s=15), 14) == [expected]


def test_its_share_follows_the_machines_that_come_and_go():
    faults = Join(at_s=1, victims=(5,)), Join(at_s=15, victims=(6,)), Preempt(at_s=30, victims=(5, 6))
    assert votes_at(on((4, 1, 1, 1), *faults, spare=2, duration_s=50), 14, 29, 49) == [[1, 1, 1], [2, 1, 1, 1], [4, 1]]


@pytest.mark.parametrize("fault", [Kill(at_s=15, for_s=15, victims=WIDE), Partition(at_s=15, for_s=15, victims=WIDE)])
def test_the_others_read_the_best_without_the_wide_machine(fault):
    async def script(ask, machines):
        await asyncio.sleep(22)
        return await ask(4, "best")

    run, best = play(on((4, 1, 1), fault), script)
    assert best.fitness
    assert not [event for event in events(run, "decided") if 15 < event.time < 45]


def test_the_others_can_retire_it():
    run = watch(on((4, 1, 1), Leave(at_s=15, victims=WIDE), Retire(at_s=22, victims=WIDE), duration_s=35))
    assert {event.fields["peer"] for event in events(run, "retired") if event.time < 35} == set(WIDE)
    assert not events(run, "recovered")
