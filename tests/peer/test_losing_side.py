"""The rules and settings of a side that was recovered by mistake do not act on the reunited ring."""

import asyncio

import pytest

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import Partition
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.test_configure import follow
from tests.peer.test_recover import held, insist
from tests.peer.watched import calm, evolving

SIZE = 60


def reunite(change, then, seed=0, winners_change=None):
    async def script(stage, machines):
        await asyncio.sleep(15)
        assert (await insist(machines[0], "recover", True)).given_up == [2, 3, 4]
        await insist(machines[0], *change)
        if winners_change:
            await insist(machines[2], *winners_change)
        for number in range(6):
            await insist(machines[2], "configure", {"problem.timeout_s": 700 + number})
        await asyncio.sleep(28)
        assert {(await insist(each, "status")).settings["problem.timeout_s"] for each in machines} == {705}
        await then(stage, machines)

    islands, cut = IslandSettings(count=1, population=5), Partition(at_s=10, for_s=20, victims=(0, 1))
    times = {"warm_up": 0, "duration_s": 60, "settle_s": 1, "finish_within_s": 1}
    workload = Shape(cost_s=0.3, weights_bytes=100, trend=0)
    follow(calm(5, islands, ArchiveSettings(size=SIZE), faults=(cut,), workload=workload, seed=seed, **times), script)


@pytest.mark.parametrize("winners_change", [None, ("change_stop_rules", ({"duration_s": 5000}, True))])
@pytest.mark.parametrize("seed", range(2))
def test_a_stop_rule_that_the_losing_side_met_does_not_end_the_run(seed, winners_change):
    async def then(stage, machines):
        assert {(await insist(each, "status")).state for each in machines} == {"running"}
        assert {each.peer for each in stage.history.all(Evaluation) if each.end > stage.now() - 3} == set(range(5))

    reunite(("change_stop_rules", ({"duration_s": 20}, True)), then, seed, winners_change)


@pytest.mark.parametrize("seed", range(2))
def test_the_losing_sides_smaller_leaderboard_displaces_no_leader_of_the_other(seed):
    async def then(stage, machines):
        assert {node.register.run_state.floor.leaders for node in evolving(machines).values()} == {SIZE}
        top = await insist(machines[0], "top", SIZE)
        ids = [each.id for each in top.candidates]
        assert len(ids) == SIZE and set(ids) <= await held(machines[2]) and top.exact_to >= 5
        least = top.candidates[top.exact_to - 1].fitness
        results = [each for each in stage.history.all(Evaluation) if each.end < stage.now() - 5]
        assert {each.id for each in results if each.fitness > least} <= set(ids)

    reunite(("configure", {"archive.size": 5}), then, seed)
