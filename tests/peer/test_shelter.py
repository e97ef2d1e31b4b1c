"""Machines that are added to a ring without a majority keep its acknowledged entries (P1)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.search import ArchiveSettings
from evoring.proving.faults import FullDisk, Join, Leave
from evoring.proving.workload import Shape
from tests.peer.fixtures.founding import insist, play
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.poor_links import acknowledged
from tests.peer.fixtures.reunion import ring
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving, watch

STRUCTURES = [{"kind": "new", "age": 0, "n": n} for n in range(30)]


def test_added_machines_outlive_the_last_holder_and_bring_its_entries_into_a_new_ring():
    async def script(ask, machines):
        await asyncio.sleep(3)
        acknowledged = await asyncio.gather(*(ask(0, "submit", each) for each in STRUCTURES))
        await asyncio.sleep(36 - asyncio.get_running_loop().time())
        assert not machines[0].processes and isinstance(await ask(3, "best"), Unsure)
        for machine in machines[3:]:
            machine.take_down("kill")
        for machine in machines[3:]:
            machine.launch([machines[3].address], "intact")
        await asyncio.sleep(2)
        await insist(ask, 3, 3)
        await asyncio.sleep(3)
        return acknowledged, [await ask(4, "get", each.id) for each in acknowledged]

    faults = Leave(at_s=20, victims=(1, 2)), Join(at_s=22, victims=(3, 4, 5)), Leave(at_s=32, victims=(0,))
    _, (acknowledged, found) = play(ring(3, *faults, spare=3), script, must_pass=False)
    assert [(each.id, each.fitness, True) for each in acknowledged] == [(e.id, e.fitness, e.archived) for e in found]


def test_machines_that_wait_to_join_a_ring_of_full_disks_copy_its_entries():
    async def script(ask, machines):
        await asyncio.sleep(8)
        acknowledged = await asyncio.gather(*(ask(0, "submit", each) for each in STRUCTURES[:10]))
        await asyncio.sleep(40 - asyncio.get_running_loop().time())
        node = machines[3].processes[0].peer.node
        assert node.ctx.is_applicant
        return [each.id for each in acknowledged if not node.archive.label(bytes.fromhex(each.id))]

    faults = FullDisk(at_s=18, for_s=30, victims=(0, 1, 2)), Join(at_s=24, victims=(3,))
    assert play(ring(3, *faults, spare=1), script, must_pass=False)[1] == []


@pytest.mark.parametrize("added", [(3, 4), (3, 4, 5)])
def test_added_machines_give_every_entry_a_second_copy_before_a_third(added):
    async def script(stage, machines):
        for batch in zip(*[iter(poor(60, size=200_000))] * 6, strict=True):
            await submit_all(machines[:3], batch)
        await asyncio.sleep(20 - stage.now())
        entries = acknowledged(evolving(machines)[0])
        assert len(entries) >= 60
        narrow(machines, 12 / 22)  # so they can cross the link once in 22 s
        await asyncio.sleep(52 - stage.now())
        nodes = [machines[place].processes[0].peer.node for place in added]
        assert all(node.ctx.is_applicant for node in nodes)
        return entries.difference(*map(acknowledged, nodes))

    def begin(stage, machines):
        if not tasks and len(evolving(machines)) == 3:
            tasks.append(stage.loop.create_task(script(stage, machines)))

    faults = Leave(at_s=20, victims=(1, 2)), Join(at_s=22, victims=added)
    times = {"warm_up": 0, "duration_s": 55, "settle_s": 1, "finish_within_s": 1}
    scenario = calm(3, ISLANDS, ArchiveSettings(size=5), spare=3, workload=QUICK, faults=faults, **times)
    tasks = []
    watch(scenario, begin, problem=Inheriting(), must_pass=False)
    assert not tasks[0].result()


@pytest.mark.parametrize("bundle_bytes", [0, 50_000, 300_000])
@pytest.mark.parametrize("last", [3, 4], ids=["from the member", "from another that waits"])
def test_each_machine_that_waits_takes_the_entries_with_their_weights(bundle_bytes, last):
    async def script(ask, machines):
        await asyncio.sleep(3)
        entries = await asyncio.gather(*(ask(0, "submit", each) for each in STRUCTURES[:10]))
        await asyncio.sleep(34 - asyncio.get_running_loop().time())
        assert not machines[0].processes
        machines[4].launch([machines[3].address], "empty")
        await asyncio.sleep(8)
        archive = machines[last].processes[0].peer.node.archive
        ids = [bytes.fromhex(each.id) for each in entries]
        return [id for id in ids if not (archive.label(id) and archive.has_weights(id))]

    faults = Leave(at_s=20, victims=(1, 2)), Join(at_s=22, victims=(3,)), Leave(at_s=32, victims=(0,))
    workload = Shape(cost_s=0.5, weights_bytes=40, bundle_bytes=bundle_bytes)
    assert play(ring(3, *faults, spare=2, workload=workload), script, must_pass=False)[1] == []


async def at(time_s):
    await asyncio.sleep(time_s - asyncio.get_running_loop().time())


def restart(machine, *join):
    machine.take_down("kill")
    machine.launch([each.address for each in join], "intact")


ALL_ARE_LOST = Leave(at_s=20, victims=(1, 2)), Join(at_s=22, victims=(3,)), Leave(at_s=32, victims=(0,))


def test_a_waiting_machine_that_has_restarted_passes_its_entries_on():
    async def script(ask, machines):
        await asyncio.sleep(3)
        id = bytes.fromhex((await ask(0, "submit", STRUCTURES[0])).id)
        await at(34)
        restart(machines[3], machines[0])
        await asyncio.sleep(11)
        machines[4].launch([machines[3].address], "empty")
        await asyncio.sleep(3)
        return [bool(machines[place].processes[0].peer.node.archive.label(id)) for place in (3, 4)]

    scenario = replace(ring(3, *ALL_ARE_LOST, spare=2), duration_s=55)
    assert play(scenario, script, must_pass=False)[1] == [True, True]


@pytest.mark.parametrize("bundle_bytes", [0, 300_000])
def test_a_waiting_machine_that_has_restarted_recovers_the_ring(bundle_bytes):
    async def script(ask, machines):
        await asyncio.sleep(3)
        entries = await asyncio.gather(*(ask(0, "submit", each) for each in STRUCTURES[:5]))
        for time_s in (34, 37):
            await at(time_s)
            restart(machines[3])
        await asyncio.sleep(12)
        assert isinstance(await ask(3, "best"), Unsure)
        assert len((await ask(3, "recover", True)).given_up) == 2
        await asyncio.sleep(5)
        assert [(await ask(3, "record", each.id)).id.hex() for each in entries] == [each.id for each in entries]

    workload = Shape(cost_s=0.5, weights_bytes=40, bundle_bytes=bundle_bytes)
    play(replace(ring(3, *ALL_ARE_LOST, spare=1, workload=workload), duration_s=80), script, must_pass=False)


def test_a_waiting_machine_that_restarts_brings_its_entries_to_a_ring_that_was_started_anew():
    async def script(ask, machines):
        await asyncio.sleep(3)
        id = (await ask(0, "submit", STRUCTURES[0])).id
        await at(34)
        machines[4].launch([], "empty")
        await asyncio.sleep(2)
        await insist(ask, 4, 1)
        restart(machines[3], machines[4])
        await asyncio.sleep(15)
        assert (await ask(4, "get", id)).archived

    play(replace(ring(3, *ALL_ARE_LOST, spare=2), duration_s=60), script, must_pass=False)


def test_so_it_does_if_it_has_recalled_the_old_ring_before_the_new_one_answers():
    async def script(ask, machines):
        await asyncio.sleep(3)
        id = (await ask(0, "submit", STRUCTURES[0])).id
        await at(34)
        machines[3].take_down("kill")
        machines[4].launch([], "empty")
        await asyncio.sleep(2)
        await insist(ask, 4, 1)
        await asyncio.sleep(3)
        machines[4].take_down("kill")
        machines[3].launch([machines[4].address], "intact")
        await asyncio.sleep(20)
        assert machines[3].processes[0].peer.node.ctx.config.is_started
        machines[4].launch([], "intact")
        await asyncio.sleep(25)
        assert (await ask(4, "get", id)).archived

    play(replace(ring(3, *ALL_ARE_LOST, spare=2), duration_s=100), script, must_pass=False)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_waiting_machine_that_knows_only_lost_ones_finds_the_one_that_recovered_the_ring(restarts):
    async def script(ask, machines):
        if restarts:
            await asyncio.sleep(3)
            await ask(0, "submit", STRUCTURES[0])
        await at(22)
        for machine in machines[3:]:
            machine.launch([machines[0].address], "empty")
        await asyncio.sleep(20)
        if restarts:
            machines[4].take_down("kill")
        assert len((await ask(3, "recover", True)).given_up) == 2
        if restarts:
            machines[4].launch([machines[0].address], "intact")
        await asyncio.sleep(30)
        return (await ask(3, "status")).members

    faults = Leave(at_s=20, victims=(1, 2)), Leave(at_s=32, victims=(0,))
    assert len(play(replace(ring(3, *faults, spare=2), duration_s=90), script, must_pass=False)[1]) == 2
