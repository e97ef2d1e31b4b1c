"""A verdict or a running time of a side that was recovered by mistake counts for nothing in the reunited run."""

import asyncio

import pytest

from evoring.model.search import StopRules
from evoring.proving.faults import Partition
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Logged
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.losing_side import reunite
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.fixtures.recover import insist
from tests.peer.fixtures.submits import QUICK, Inheriting
from tests.peer.watched import calm, events


@pytest.mark.parametrize(
    ("child", "stop", "verdict"),
    [
        (lambda rng: {"f": -rng.random()}, StopRules(evaluations_without_improvement=150), "has not improved"),
        (lambda rng: {"f": -rng.randrange(20)}, StopRules(), "has run out"),
    ],
    ids=["stall", "exhaustion"],
)
def test_the_losing_sides_verdict_does_not_end_a_run_that_improves(child, stop, verdict, monkeypatch):
    is_split, heals_s = [True], 45

    def stuck_on_one_side(usual):
        def make(logged, *arguments):
            return child(arguments[-1]) if is_split and logged._process[0] in (0, 1) else usual(logged, *arguments)

        return make

    async def script(stage, machines):
        await asyncio.sleep(15)
        assert (await insist(machines[0], "recover", True)).given_up == [2, 3, 4]
        for number in range(8):  # so that these win
            await insist(machines[2], "configure", {"problem.timeout_s": 700 + number})
        await asyncio.sleep(heals_s - 1 - stage.now())
        assert [(await insist(machines[peer], "status")).state for peer in (0, 2)] == ["finished", "running"]
        is_split.clear()
        await asyncio.sleep(20)
        assert (await insist(machines[2], "status")).settings == {"problem.timeout_s": 707}
        assert {(await insist(each, "status")).state for each in machines} == {"running"}
        assert {each.peer for each in stage.history.all(Evaluation) if each.end > stage.now() - 3} == set(range(5))

    for name in ("random", "breed"):
        monkeypatch.setattr(Logged, name, stuck_on_one_side(getattr(Logged, name)))
    faults = (Partition(at_s=10, for_s=heals_s - 10, victims=(0, 1)),)
    times = {"warm_up": 0, "duration_s": 70, "settle_s": 1, "finish_within_s": 1}
    run, _ = follow(calm(5, SMALL, stop=stop, workload=QUICK, faults=faults, **times), script, Inheriting(rise=1))
    assert verdict in events(run, "stopping", 0)[0].fields["reason"]


def test_the_losing_sides_finish_does_not_turn_the_clock_back():
    async def then(stage, machines):
        for machine in machines:
            status = await insist(machine, "status")
            assert status.state == "running"
            assert 0 <= stage.now() - status.elapsed_s < 5

    reunite(("change_stop_rules", ({"duration_s": 20}, True)), then)


@pytest.mark.parametrize("winners_finish", [False, True])
def test_the_clock_is_the_winners_though_the_losing_side_finished_and_went_on(winners_finish):
    async def finish(machine):
        await insist(machine, "stop")
        while (await insist(machine, "status")).state != "finished":
            await asyncio.sleep(0.5)

    async def script(stage, machines):
        await asyncio.sleep(15)
        assert (await insist(machines[0], "recover", True)).given_up == [2, 3, 4]
        await finish(machines[0])
        for number in range(8):
            await insist(machines[2], "configure", {"problem.timeout_s": 700 + number})
        if winners_finish:
            await insist(machines[2], "retire", (0, 1))
            await finish(machines[2])
        await asyncio.sleep(28 - stage.now())
        await insist(machines[0], "continue", {})
        await asyncio.sleep(39 - stage.now())
        expected_s = (await insist(machines[2], "status")).elapsed_s + (0 if winners_finish else 20)
        await asyncio.sleep(20)
        lasted_s = [(await insist(each, "status")).elapsed_s for each in machines]
        assert lasted_s == pytest.approx([expected_s] * 5, abs=1)

    faults = (Partition(at_s=10, for_s=30, victims=(0, 1)),)
    times = {"warm_up": 0, "duration_s": 62, "settle_s": 1, "finish_within_s": 1}
    follow(calm(5, SMALL, workload=QUICK, faults=faults, **times), script, Inheriting(rise=1))
