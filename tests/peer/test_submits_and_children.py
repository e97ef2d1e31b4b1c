"""A submit and a child of the same structure."""

import asyncio

import pytest

from evoring.model.candidate import Result, structure_id
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings
from evoring.peer.search.islands import LINEAGES
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.fixtures.submits_under_strain import Choosy
from tests.peer.watched import calm, evolving


def test_a_structure_that_was_submitted_is_not_evaluated_again_as_a_child():
    class Rediscovering(Inheriting):
        def breed(self, parents, rng):
            return again.pop() if again else self.random(rng)

    async def script(stage, machines):
        assert await submit_all(machines, poor(10)) == {"Acknowledged": 10}
        await asyncio.sleep(5)
        again.extend(poor(10))
        await asyncio.sleep(10)
        assert not again
        return sum(count for id, count in problem.made.items() if problem.structures[id]["f"] < 0)

    again, problem = [], Rediscovering()
    _, made = follow(calm(4, ISLANDS, workload=QUICK, duration_s=25), script, problem)
    assert made == 10


@pytest.mark.parametrize("is_outdone", [False, True])
def test_a_silent_peers_better_result_wins_even_if_its_lineage_has_moved_on(is_outdone):
    async def script(stage, machines):
        await asyncio.sleep(20)
        nodes = evolving(machines)
        for node in nodes.values():
            node.breeder.pause()
        await asyncio.sleep(6)
        maker, record = next(
            (peer, each)
            for peer, node in nodes.items()
            for each in node.state.islands.bests.values()
            if each.fitness > 1
            and each.id in node.state.islands
            and not any(other.archive.label(each.id) for other in nodes.values())
            and not any(each.id in other.state.islands for other in nodes.values() if other is not node)
        )
        machines[maker].pause()
        nodes[asked := (maker + 1) % 5].breeder.resume()
        answer = await machines[asked].request("submit", problem.structures[record.id.hex()])
        assert answer.fitness < record.fitness
        nodes[asked].breeder.pause()
        await asyncio.sleep(5)
        if is_outdone:
            better = seal(bytes(16), b"{}", (), Result(record.fitness + 1e-9), record.open().origin)
            nodes[maker].state.islands.note_best(better)
            assert record not in nodes[maker].state.islands.bests.values()
        machines[maker].resume()
        await asyncio.sleep(15)
        entries = [await machine.request("get", answer.id) for machine in machines]
        return {(each.fitness, each.archived) for each in entries}, record.fitness

    problem = Inheriting()
    scenario = calm(5, ISLANDS, ArchiveSettings(size=2, disk_mb=2), workload=QUICK, duration_s=60)
    _, (entries, kept) = follow(scenario, script, problem)
    assert entries == {(kept, True)}


def test_a_result_that_others_reservations_kept_out_is_not_evaluated_again():
    large = {"f": -100, "size": 300_000}

    async def script(stage, machines):
        for number in range(LINEAGES):  # or the peer would keep it as the best of a lineage
            assert await submit_all(machines[:1], [{"f": -1 - number}]) == {"Acknowledged": 1}
        first = stage.loop.create_task(submit_all(machines[:1], [large]))
        await asyncio.sleep(0.5)
        others = stage.loop.create_task(submit_all(machines[1:2], poor(60, bad=True)))
        refused = await first
        others.cancel()
        await asyncio.sleep(70)
        return refused, await submit_all(machines[2:], [large])

    problem, slow = Choosy(100_000), Shape(cost_s=8, weights_bytes=100_000)
    scenario = calm(3, ISLANDS, ArchiveSettings(size=3, disk_mb=6), workload=slow, warm_up=0, duration_s=390)
    assert follow(scenario, script, problem)[1] == ({"Unsure": 1}, {"Acknowledged": 1})
    assert problem.made[structure_id(large).hex()] == 1
