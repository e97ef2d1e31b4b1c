"""Weights that cannot be read for a while are neither deleted nor given up, and are back with their storage."""

import asyncio

import pytest

from evoring.proving.faults import Kill, Partition, PowerLoss, Stop, UnreadableDisk
from evoring.proving.workload import submission
from tests.peer.fixtures.bundles import heavy, obstacles, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.passing_errors import members
from tests.peer.watched import events, evolving


@pytest.mark.parametrize("restart", [(), (Kill(at_s=20, for_s=1, victims="everyone"),)])
def test_all_is_back_with_the_volume_and_nothing_counts_as_lost_meanwhile(restart):
    async def script(stage, machines):
        id = (await machines[0].request("submit", submission(1))).id
        await asyncio.sleep(19 - stage.now())
        before = members(machines)
        await asyncio.sleep(14)
        meanwhile = (await machines[0].request("status", None)).lost_entries
        assert (await machines[1].request("get", id)).archived
        await asyncio.sleep(12)
        assert members(machines) == before and await machines[2].request("weights", id)
        nodes = evolving(machines).values()
        return meanwhile, all(node.ctx.bundles.has_all(node.archive.bundles.values()) for node in nodes)

    away = UnreadableDisk(at_s=20, for_s=13, victims="everyone", share=0.0, bundles="absent")
    run, seen = follow(heavy(3, duration_s=50, faults=(Stop(at_s=10), away, *restart)), script)
    assert seen == (0, True) and not events(run, "weights_lost")


def test_entries_whose_files_are_put_back_are_no_longer_lost():
    async def script(stage, machines):
        id = (await machines[0].request("submit", submission(1))).id
        await rest(machines, 0)
        taken = [dict(machine.medium.files) for machine in machines]
        for machine in machines:
            stage.harmed.update(machine.medium.files)
            machine.medium.files.clear()
        await asyncio.sleep(80)
        lost = (await machines[0].request("status", None)).lost_entries
        machines[1].medium.files.update(taken[1])
        await asyncio.sleep(30)
        back = await machines[0].request("get", id)
        return lost > 0, (await machines[0].request("status", None)).lost_entries, back.holders

    assert follow(heavy(3, duration_s=130), script)[1] == (True, 0, [0, 1, 2])


def test_a_member_whose_weights_were_out_of_reach_returns_to_its_island():
    async def script(stage, machines):
        await asyncio.sleep(19 - stage.now())
        narrow(machines, 0.5)
        await asyncio.sleep(9)
        node = evolving(machines)[0]
        members = {each.ref for each in node.state.owed().values()} & node.state.islands.records.keys()
        await asyncio.sleep(55)
        assert members and not members & node.state.islands.records.keys()
        narrow(machines, 100)
        await asyncio.sleep(30)
        return members <= node.state.islands.records.keys(), "lost_weights" in await obstacles(machines[0])

    wiped, cut = PowerLoss(at_s=20, for_s=1, victims=(0,), disk="empty"), Partition(at_s=28, for_s=60, victims=(0,))
    assert follow(heavy(duration_s=120, faults=(Stop(at_s=10), wiped, cut)), script)[1] == (True, False)
