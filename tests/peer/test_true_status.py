"""`status` calls no ring healthy that has lost entries, and passes nothing old off as current."""

import asyncio

import pytest

from evoring.cli.words import report
from evoring.model.health import health
from evoring.model.search import ArchiveSettings
from evoring.peer.api import PeerApi
from evoring.peer.archive.promotion import Promoter
from evoring.peer.membership.placement import ring_order
from evoring.peer.termination import groups
from evoring.proving.faults import Drain, Kill, Leave, Partition, Retire
from evoring.proving.workload import Shape
from tests.peer.fixtures.census import ask, made
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import ISLANDS, Inheriting, poor, submit_all
from tests.peer.fixtures.true_status import as_known
from tests.peer.watched import calm, evolving

PEERS = 9
HOLDERS = tuple(ring_order(PEERS)[2:6])
SURVIVORS = sorted(set(range(PEERS)) - set(HOLDERS))


@pytest.fixture
def only_submits_are_archived(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))


def archived(machines):
    return {label.id for node in evolving(machines).values() for label in node.archive.ranking if label.is_archived}


def lose(*faults, at=(45,)):
    """At each time: how many entries are on no peer, and what the survivors say. Later submits outnumber the loss."""

    async def script(stage, machines):
        structures, survivors, seen = poor(340), [machines[id] for id in SURVIVORS], []
        await submit_all(machines, structures[:100])
        while len(evolving(machines)) == PEERS and stage.now() < 23:
            before = archived(machines)
            await asyncio.sleep(0.1)
        await asyncio.sleep(24 - stage.now())
        for first in range(100, 340, 40):
            await submit_all(survivors, structures[first : first + 40])
        for time in at:
            await asyncio.sleep(time - stage.now())
            seen.append((len(before - archived(machines)), [await ask(stage, each, as_known) for each in survivors]))
        return seen

    scenario = calm(
        PEERS,
        ISLANDS,
        ArchiveSettings(size=5),
        workload=Shape(cost_s=0.2),
        warm_up=0,
        duration_s=at[-1] + 1,
        settle_s=1,
        finish_within_s=1,
        faults=faults,
    )
    return follow(scenario, script, Inheriting())[1]


@pytest.mark.usefixtures("only_submits_are_archived")
@pytest.mark.parametrize("group_peers", [32, 5])
@pytest.mark.parametrize(
    "faults",
    [
        [Kill(at_s=15, for_s=22, victims=HOLDERS, disk="empty")],
        [Leave(at_s=15, victims=HOLDERS), Retire(at_s=35, victims=HOLDERS)],
    ],
)
def test_entries_that_have_lost_every_copy_are_counted(monkeypatch, faults, group_peers):
    monkeypatch.setattr(groups, "GROUP_PEERS", group_peers)
    ((lost, said),) = lose(*faults, Kill(at_s=44, for_s=1, victims=tuple(SURVIVORS)), at=(52,))
    assert lost > 5 and {(each.lost_entries, health(each).level) for each in said} == {(lost, "attention")}
    assert f"every copy of {lost} is lost" in (text := report(said[0], [], "")) and "none is missing" not in text


def test_leaders_that_come_back_from_the_islands_are_not_counted():
    async def script(stage, machines):
        await submit_all(machines, poor(60))
        while len(evolving(machines)) == PEERS:
            before = archived(machines)
            await asyncio.sleep(0.1)
        gone = before - held(machines)
        await asyncio.sleep(25)
        return len(gone), len(before - held(machines)), await ask(stage, machines[SURVIVORS[0]], as_known)

    def held(machines):
        return {label.id for node in evolving(machines).values() for label in node.archive.ranking}

    faults = (Kill(at_s=25, for_s=1, victims=HOLDERS, disk="empty"),)
    scenario = calm(
        PEERS,
        ISLANDS,
        ArchiveSettings(size=1000),
        workload=Shape(cost_s=1),
        warm_up=0,
        duration_s=55,
        settle_s=1,
        faults=faults,
    )
    _, (gone, lost, told) = follow(scenario, script, Inheriting())
    assert gone > lost == told.lost_entries > 0


@pytest.mark.usefixtures("only_submits_are_archived")
def test_a_disk_that_comes_back_takes_back_the_loss():
    (lost, before), (left, after) = lose(
        Kill(at_s=15, for_s=30, victims=HOLDERS), Retire(at_s=30, victims=HOLDERS), at=(44, 65)
    )
    assert lost and {each.lost_entries for each in before} == {lost}
    assert {left, *(each.lost_entries for each in after)} == {0}


@pytest.mark.parametrize(
    "fault",
    [
        Kill(at_s=15, for_s=20, victims=HOLDERS),
        Kill(at_s=33, for_s=1, victims=HOLDERS[:2], disk="empty"),
        Drain(at_s=35, victims=HOLDERS),
    ],
)
def test_entries_that_some_member_has_are_never_called_lost(fault):
    assert {each.lost_entries for _, said in lose(fault, at=range(35, 46)) for each in said} == {0}


def test_a_peer_that_wakes_owns_up_to_its_old_counts_gets_new_ones_and_does_not_miss_the_token():
    """What was sent to it meanwhile is lost, as when its socket overflows."""

    async def at_once_and_when_asked(api):
        return await as_known(api), await api.status(read_best=False)

    async def script(stage, machines):
        await asyncio.sleep(10 - stage.now())
        machines[0].pause()
        await asyncio.sleep(30)
        machines[0].resume()
        return await ask(stage, machines[0], at_once_and_when_asked)

    faults = (Partition(at_s=9, for_s=29, victims=(0,)),)
    run, (first, told) = follow(
        calm(5, ISLANDS, workload=Shape(cost_s=0.2), warm_up=0, duration_s=45, faults=faults), script
    )
    assert first.counts_age_s > 25 and health(first).pressing == ["old_counts"] and not health(told).pressing
    assert "no_token" not in {each.kind for each in (*first.obstacles, *told.obstacles)}
    assert told.counts_age_s < 1 and told.evaluations >= made(run, 38)


def test_it_says_that_the_best_is_held_back_while_one_of_three_is_paused():
    async def script(stage, machines):
        await asyncio.sleep(10)
        machines[2].pause()
        await asyncio.sleep(10)
        during = await ask(stage, machines[0], PeerApi.status)
        machines[2].resume()
        await asyncio.sleep(10)
        return during, await ask(stage, machines[0], PeerApi.status)

    _, (during, after) = follow(calm(3, ISLANDS, warm_up=0, duration_s=35), script, Inheriting(rise=0.1))
    assert "a better one is held back" in report(during, [], "") and health(during).level == "attention"
    assert after.obstacles == []
