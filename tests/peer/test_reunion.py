"""Peers that have lost sight of each other, by a mistaken `recover` or with their disks, become one ring again."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members, MemberState
from evoring.proving.faults import Drain, Join, Kill, Leave, Partition, PowerLoss
from evoring.proving.sim.disk import Medium
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.recover import insist
from tests.peer.fixtures.reunion import ring
from tests.peer.watched import calm, events, watch


async def members(machines):
    return {(await insist(machine, "status")).members for machine in machines}


def test_two_sides_that_gave_each_other_up_meet_without_a_join_address():
    async def script(stage, machines):
        for machine in machines:
            await asyncio.sleep(2)
            machine.take_down("kill")
            machine.launch([], "intact")
        await asyncio.sleep(12)
        for peer in (0, 2):
            assert len((await insist(machines[peer], "recover", True)).given_up) == 2
        await asyncio.sleep(18)
        return await members(machines)

    _, (ids,) = follow(ring(4, Partition(at_s=12, for_s=16, victims=(0, 1))), script)
    assert len(ids) == 4


def test_the_others_find_a_survivor_that_has_moved():
    async def script(stage, machines):
        await asyncio.sleep(12)
        await insist(machines[3], "recover", True)
        await asyncio.sleep(14)
        return await members(machines)

    faults = Partition(at_s=3, for_s=15, victims=(3,)), Kill(at_s=4, for_s=1, victims=(3,), new_address=True)
    _, (ids,) = follow(ring(4, *faults), script)
    assert len(ids) == 4


def test_an_applicant_that_knows_of_the_ring_tells_the_wiped_members():
    """Otherwise they found a second ring beside it, and it waits for the first for ever."""

    async def script(ask, machines):
        await asyncio.sleep(9)
        islands = await ask(3, "islands")
        for machine in machines[:3]:
            machine.take_down("kill")
            machine.medium = Medium()
            machine.launch([machines[0].address], "empty")
        await asyncio.sleep(7)
        assert (await ask(0, "recover", True)).lost_disks == [0, 1, 2]
        await asyncio.sleep(5)
        return islands, await members(machines)

    scenario = ring(3, PowerLoss(at_s=2, victims=(1, 2)), Join(at_s=6, victims=(3,)), spare=1, seed=3)
    _, (islands, ids) = play(scenario, script, must_pass=False)
    assert ids == {(0, 1, 2, 3)} and isinstance(islands, Unsure)


@pytest.mark.parametrize("seed", [17, 22, 23])
def test_two_old_disks_do_not_vouch_for_each_other_beside_a_later_member(seed):
    rollback = Kill(at_s=24, for_s=0.5, victims=(2, 3), disk="old", old_by_s=21)
    faults = Join(at_s=4, victims=(5,)), Drain(at_s=12, victims=(0, 1, 4)), rollback
    scenario = calm(5, spare=1, seed=seed, warm_up=0, duration_s=28, faults=faults)
    run = watch(replace(scenario, machines=replace(scenario.machines, latency_s=0.02)))
    assert "resumed" not in [event.fields["outcome"] for event in events(run, "restart")]


def test_a_disk_from_before_anyone_joined_asks_its_join_addresses():
    rollback = Kill(at_s=14, for_s=2, victims=(0,), disk="old", old_by_s=12)
    run = watch(calm(1, spare=1, warm_up=0, duration_s=20, faults=(Join(at_s=4, victims=(1,)), rollback)))
    assert [event.fields["outcome"] for event in events(run, "restart", 0)] == ["new", "recovered"]


@pytest.mark.parametrize(("granted", "is_twin"), [(7, True), (8, False)])
def test_a_removed_peer_takes_no_peer_of_another_history_for_its_twin(granted, is_twin):
    table, told = Members(Config.of_roster(3).without({2}), 2, "here", "", Random(0), 3), []
    table.mine = replace(table.mine, granted=7)
    table.own_row_listeners.append(told.append)
    table.merge([MemberState(2, 1 << 30, 0, "elsewhere", "", granted)])
    assert bool(told) == is_twin


def test_newcomers_that_keep_applying_do_not_outbid_a_recover():
    async def script(ask, machines):
        await asyncio.sleep(20)
        return await asyncio.wait_for(ask(1, "recover", True), 5)

    faults = Leave(at_s=2, victims=(3, 4, 5, 6, 7)), Join(at_s=6, victims=tuple(range(8, 16)))
    scenario = ring(8, *faults, spare=8)
    _, recovery = play(replace(scenario, machines=replace(scenario.machines, sync_s=0.1)), script, must_pass=False)
    assert recovery.given_up == [3, 4, 5, 6, 7]


def test_a_newcomer_keeps_asking_the_one_member_that_is_left():
    async def script(ask, machines):
        await asyncio.sleep(4)
        machines[3].launch([machines[0].address, *(f"10.9.9.{n}:7000" for n in range(40))], "empty")
        await asyncio.sleep(25)
        await ask(0, "recover", True)
        await asyncio.sleep(4)
        return (await ask(0, "status")).members

    _, ids = play(ring(3, Leave(at_s=2, victims=(1, 2)), spare=1, seed=3), script, must_pass=False)
    assert ids == (0, 3)
