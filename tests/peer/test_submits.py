"""A submit never worsens a result, and passes the checks of budget, room and stop that a child passes."""

import pytest

from evoring.model.errors import NoRoom
from evoring.model.search import ArchiveSettings, StopRules
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.stale_commands import finish
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.watched import calm, evolving


def fullest(machines):
    return max(node.archive.size_bytes for node in evolving(machines).values())


def test_a_known_structure_keeps_its_result_wherever_that_is_kept():
    problem = Inheriting()

    async def script(stage, machines):
        await sleep(stage, 20)
        for node in evolving(machines).values():
            node.breeder.pause()
        await sleep(stage, 5)
        islands = evolving(machines)[1].state.islands
        known = [*islands.bests.values(), *islands.members(0), *islands.members(1)]
        assert any(evolving(machines)[0].archive.label(each.id) is None and each.fitness > 1 for each in known)
        before = problem.made.total()
        for record in known:
            answer = await machines[0].request("submit", problem.structures[record.id.hex()])
            assert answer.fitness == (await machines[2].request("get", answer.id)).fitness == record.fitness
            assert await machines[2].request("weights", answer.id) == record.open().weights
        return problem.made.total() - before

    scenario = calm(4, ISLANDS, ArchiveSettings(size=2, disk_mb=2), workload=QUICK, duration_s=60)
    assert follow(scenario, script, problem)[1] == 0


def test_each_submit_leads_a_lineage():
    async def script(stage, machines):
        await submit_all(machines, [{"f": 10 + n} for n in range(5)])
        return [each.fitness for each in (await machines[0].request("lineages", 5)).candidates]

    assert follow(calm(4, ISLANDS, workload=QUICK, duration_s=15), script, Inheriting())[1] == [14, 13, 12, 11, 10]


@pytest.mark.parametrize(
    ("stop", "refusal"), [(StopRules(evaluations=200), "Conflict"), (StopRules(evaluations_per_peer=50), "Unsure")]
)
def test_submits_come_first_and_stay_within_the_budget_of_evaluations(stop, refusal):
    """A peer that has made its own share sends the client on, until the finish."""

    async def script(stage, machines):
        while len(list(stage.history.all(Evaluation))) < 150:
            await sleep(stage, 0.1)
        outcomes = await submit_all(machines, poor(200))
        await sleep(stage, 15)
        assert await submit_all(machines, poor(4, late=True)) == {"Conflict": 4}
        return outcomes, await machines[0].request("status", None)

    scenario = calm(4, ISLANDS, stop=stop, workload=Shape(cost_s=0.5), duration_s=70)
    outcomes, status = follow(scenario, script, Inheriting())[1]
    assert (status.state, status.evaluations) == ("finished", 200)
    assert outcomes.keys() == {"Acknowledged", refusal} and outcomes["Acknowledged"] > 35


def test_a_stop_refuses_the_submits_that_have_not_begun():
    async def script(stage, machines):
        submits = stage.loop.create_task(submit_all(machines[:1], poor(40)))
        await sleep(stage, 5)
        began = stage.now()
        await finish(stage, machines[1])
        return stage.now() - began, await submits

    took_s, outcomes = follow(calm(4, ISLANDS, workload=Shape(cost_s=2), duration_s=120), script, Inheriting())[1]
    assert took_s < 15 and outcomes.keys() == {"Acknowledged", "Conflict"}


def test_one_large_result_leaves_room_for_small_ones():
    async def script(stage, machines):
        await machines[0].request("submit", {"f": 5, "size": 7_000_000})
        return await submit_all(machines, poor(20))

    assert follow(calm(3, ISLANDS, workload=QUICK, duration_s=20), script, Inheriting(2000))[1] == {"Acknowledged": 20}


@pytest.mark.parametrize("usual_size", [400_000, 100], ids=["as large as the leaders", "far larger"])
def test_simultaneous_submits_stay_within_the_disks_budget(usual_size):
    problem = Inheriting(usual_size)

    async def script(stage, machines):
        await sleep(stage, 5)
        outcomes = await submit_all(machines, poor(90, size=400_000))
        await sleep(stage, 5)
        return outcomes, fullest(machines)

    scenario = calm(3, ISLANDS, ArchiveSettings(size=3, disk_mb=10), workload=QUICK, duration_s=40)
    outcomes, held_bytes = follow(scenario, script, problem)[1]
    assert outcomes.keys() == {"Acknowledged", "NoRoom"} and held_bytes <= 10e6
    if usual_size == 400_000:  # what is refused is not evaluated
        assert sum(each["f"] < 0 for each in problem.structures.values()) == outcomes["Acknowledged"]


def test_a_run_is_continued_only_while_its_disks_have_room_and_the_remedy_works():
    async def script(stage, machines):
        with pytest.raises(NoRoom, match=r"configure archive.disk_mb=\d+") as refusal:
            for _ in range(8):
                await sleep(stage, 4)
                await finish(stage, machines[0])
                await machines[1].request("resume", {})
        assert 10e6 < fullest(machines) <= 20e6
        disk_mb = int(str(refusal.value).split("=")[-1].split("`")[0])
        await machines[0].request("configure", {"archive.disk_mb": disk_mb})
        await machines[1].request("resume", {})

    scenario = calm(3, ISLANDS, ArchiveSettings(size=50, disk_mb=10), workload=QUICK, duration_s=80)
    follow(scenario, script, Inheriting(100_000, rise=1))
