"""Copies are on two machines, also when the usual holder on the second has a full disk."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.proving.faults import FullDisk, Kill, Partition, SlowDisk
from evoring.proving.generate import generate
from evoring.proving.history import Call
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.notice import notice
from tests.peer.fixtures.poor_links import SMALL, acknowledged, with_submits
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, events, evolving, watch

BIG = set(range(9))


@pytest.mark.parametrize("full", [9, 10, 11])
def test_another_machine_stands_in(full):
    seen = {}

    def look(stage, machines):
        if stage.now() < 50 and len(nodes := evolving(machines)) == 12:
            others = [nodes[peer] for peer in nodes.keys() - BIG - {full}]
            seen["entries"] = set().union(*(acknowledged(nodes[peer]) for peer in BIG))
            seen["elsewhere"] = {label.id for node in (*others, nodes[full]) for label in node.archive.ranking}
            seen["islands"] = {peer for peer in BIG if set(nodes[peer].replicator.holders()) - BIG - {full}}

    scenario = calm(12, SMALL, duration_s=50, faults=(FullDisk(at_s=0, for_s=50, victims=(full,)),))
    run = watch(with_submits(replace(scenario, ring=replace(scenario.ring, hosts=(9, 1, 1, 1)))), look)
    assert len(seen["entries"]) > 40 and seen["entries"] <= seen["elsewhere"]
    assert seen["islands"] == BIG
    submits = [call for call in run.history.all(Call) if call.operation == "submit" and call.holders]
    assert len(submits) > 40 and [call.holders for call in submits if set(call.holders) <= BIG] == []


def test_a_peer_beside_a_machine_with_31_of_35_holds_under_three_shares_of_the_keys():
    watch(generate(130001357))


@pytest.mark.parametrize(
    ("fault", "answer"),
    [
        (Partition(at_s=5, for_s=30, victims=(0, 1, 2)), "Unsure"),
        (SlowDisk(at_s=5, for_s=30, sync_s=3, victims=tuple(range(3, 9))), "Acknowledged"),
    ],
)
def test_nothing_is_archived_on_one_machine_of_three(fault, answer):
    async def script(stage, machines):
        await asyncio.sleep(15)
        during = await submit_all(machines[:3], poor(6))
        await asyncio.sleep(45 - stage.now())
        return during, await submit_all(machines[:3], poor(6))

    scenario = calm(9, ISLANDS, workload=QUICK, warm_up=0, duration_s=55, faults=(fault,))
    run, answers = follow(replace(scenario, ring=replace(scenario.ring, hosts=(3, 3, 3))), script, Inheriting())
    assert not [each for each in events(run, "archived") if max(each.fields["holders"]) < 3]
    assert answers == ({answer: 6}, {"Acknowledged": 6})


def test_refused_submits_hold_up_neither_leaders_nor_the_finish():
    async def script(stage, machines):
        await asyncio.sleep(10)
        assert await submit_all(machines[:1], poor(40)) == {"Unsure": 40}
        outbox = evolving(machines)[0].outbox
        assert len(outbox.unacknowledged) == 40
        await asyncio.sleep(20)
        waits = [outbox.waited_s(id) for id in outbox.records.keys() - outbox.unacknowledged]
        await machines[0].request("stop", None)
        await asyncio.sleep(15)
        assert stage.now() < 110
        return max(waits, default=0) < 5, (await machines[1].request("status", None)).state

    full, workload = FullDisk(at_s=0, for_s=110, victims=(4,)), replace(QUICK, trend=50, enter_share=1)
    scenario = calm(5, ISLANDS, workload=workload, warm_up=0, duration_s=110, faults=(full,))
    scenario = replace(scenario, ring=replace(scenario.ring, hosts=(4, 1)))
    assert follow(scenario, script, Inheriting())[1] == (True, "finished")


def test_the_last_peer_on_another_machine_is_asked_however_many_the_large_one_runs():
    async def script(stage, machines):
        await asyncio.sleep(15)
        return [await submit_all(machines[:8], some) for some in zip(*[iter(poor(24))] * 8, strict=True)]

    crash = Kill(at_s=2, for_s=70, victims=(9,))
    scenario = calm(10, ISLANDS, workload=QUICK, warm_up=0, duration_s=80, faults=(crash,))
    scenario = replace(scenario, ring=replace(scenario.ring, hosts=(8, 1, 1)))
    assert follow(scenario, script, Inheriting())[1] == [{"Acknowledged": 8}] * 3


def test_a_refused_submit_does_not_keep_its_peer_from_leaving():
    async def script(stage, machines):
        await asyncio.sleep(8)
        return await submit_all(machines[:1], poor(2))

    faults = Kill(at_s=2, for_s=88, victims=(5,)), notice([0], at_s=60)
    scenario = calm(6, ISLANDS, workload=QUICK, warm_up=0, duration_s=95, faults=faults)
    run, answers = follow(replace(scenario, ring=replace(scenario.ring, hosts=(5, 1))), script, Inheriting())
    assert answers == {"Unsure": 2} and [each.peer for each in events(run, "left")] == [0]
