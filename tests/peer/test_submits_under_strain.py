"""A submit beside a peer that is down, beside large results, and beside other submits."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings
from evoring.peer.search.better import BetterResults
from evoring.proving.faults import FullDisk
from evoring.proving.workload import Shape
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.fixtures.submits_under_strain import Choosy
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize(("silent_s", "within_s"), [(10, 15), (0, 130)], ids=["believed down", "hardly noticed"])
def test_a_result_whose_maker_was_silent_during_a_submit_replaces_the_worse_one(silent_s, within_s):
    problem = Inheriting()

    async def script(stage, machines):
        await sleep(stage, 20)
        nodes = evolving(machines)
        for node in nodes.values():
            node.breeder.pause()
        await sleep(stage, 5)
        maker, record = next(
            (peer, each)
            for peer, node in nodes.items()
            for each in node.state.islands.bests.values()
            if each.fitness > 1
            and not any(other.archive.label(each.id) for other in nodes.values())
            and sum(each.id in other.state.islands for other in nodes.values() if other is not node) == 0
        )
        asked = machines[(maker + 1) % len(machines)]
        nodes[asked.id].breeder.resume()
        nodes[maker].ctx.rpc._open = False
        answer = await asked.request("submit", problem.structures[record.id.hex()])
        assert answer.fitness < record.fitness
        nodes[asked.id].breeder.pause()
        await sleep(stage, silent_s)
        nodes[maker].ctx.rpc._open = True
        ends, short_s = stage.now() + within_s, 0.0
        while stage.now() < ends:
            await sleep(stage, 0.1)
            short_s += 0.1 * (0 < sum(node.archive.score(record.id) == record.fitness for node in nodes.values()) < 3)
        assert short_s < 0.5  # it is called archived from its first copy on
        for machine in machines:
            entry = await machine.request("get", answer.id)
            assert (entry.fitness, entry.archived) == (record.fitness, True)
        assert sum(node.archive.score(record.id) == record.fitness for node in nodes.values()) >= 3

    scenario = calm(5, ISLANDS, ArchiveSettings(size=2, disk_mb=2), workload=QUICK, duration_s=55 + within_s)
    follow(scenario, script, problem)


def test_large_results_at_the_top_leave_room_for_small_ones():
    async def script(stage, machines):
        await sleep(stage, 10)
        large = await submit_all(machines, [{"f": 5 + n, "size": 1_200_000} for n in range(24)])
        return large + await submit_all(machines, poor(10))

    scenario = calm(3, ISLANDS, ArchiveSettings(), workload=QUICK, duration_s=40)
    assert follow(scenario, script, Inheriting(2000))[1] == {"Acknowledged": 34}


def test_a_submit_waits_for_room_that_others_have_only_reserved():
    async def script(stage, machines):
        await sleep(stage, 10)
        others = stage.loop.create_task(submit_all(machines[:1], poor(40, bad=True)))
        await sleep(stage, 0.5)
        return await submit_all(machines[1:], [{"f": 0.5 + n / 10} for n in range(3)]), await others

    scenario = calm(3, ISLANDS, ArchiveSettings(size=3, disk_mb=15), workload=Shape(cost_s=0.5), duration_s=70)
    assert follow(scenario, script, Choosy(400_000))[1] == ({"Acknowledged": 3}, {"EvaluationFailed": 40})


def test_a_large_result_has_time_to_cross_a_slow_link():
    async def script(stage, machines):
        answer = await machines[0].request("submit", {"f": -5, "size": 6_000_000})
        await sleep(stage, 5)
        stranger = next(each for each in machines if each.id not in answer.holders)
        stage.network.machines = replace(stage.network.machines, bandwidth_mb_s=0.3)
        return len(await stranger.request("weights", answer.id))

    scenario = calm(3, ISLANDS, ArchiveSettings(copies=1, size=2), workload=Shape(cost_s=1), duration_s=60)
    assert follow(scenario, script, Inheriting())[1] == 6_000_000


def test_a_better_result_takes_no_archived_row_while_a_holder_is_out_of_reach():
    async def script(stage, machines):
        async def offer(api):
            node = api.node
            better = BetterResults(node.ctx, node.state.islands, node.archive, node.writer, node.index)
            held = api.node.archive.label(id)
            await better._keep(seal(id, b"1", (), Result(held.score + 1)), held, 0)
            return api.node.archive.label(id) == held

        id = bytes.fromhex((await machines[0].request("submit", poor(1)[0])).id)
        evolving(machines)[2].ctx.rpc._open = False
        return await ask(stage, machines[0], offer)

    assert follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=30), script, Inheriting())[1]


@pytest.mark.parametrize(("peers", "full", "is_taken"), [(3, 2, False), (4, 1, True), (4, 2, True), (4, 3, True)])
def test_a_better_result_takes_an_archived_row_if_three_disks_have_room(peers, full, is_taken):
    async def script(stage, machines):
        async def offer(api):
            node = api.node
            better = BetterResults(node.ctx, node.state.islands, node.archive, node.writer, node.index)
            held = node.archive.label(id)
            await better._keep(seal(id, b"1", (), Result(held.score + 1)), held, 0)
            return node.archive.label(id).score > held.score

        await asyncio.sleep(15 * is_taken)  # then a spare peer has the third copy
        id = bytes.fromhex((await machines[0].request("submit", poor(1)[0])).id)
        await asyncio.sleep(15)
        return await ask(stage, machines[0], offer)

    faults = (FullDisk(at_s=4, for_s=60, victims=(full,)),)
    scenario = calm(peers, ISLANDS, workload=QUICK, warm_up=0, duration_s=40, faults=faults)
    assert follow(scenario, script, Inheriting())[1] == is_taken
