"""What a user learns of the search: the best of each lineage, whether it still improves, and a stop if it does not."""

from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.errors import Conflict
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.peer.search import islands as policy
from evoring.proving.faults import Churn, Partition
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.watched import calm, events, evolving, watch

ISLANDS = IslandSettings(population=10, founders=3)
QUICK = Shape(cost_s=0.1)


class Ladders:
    """Each founder begins a ladder of its own, which its descendants climb for a few rungs."""

    def __init__(self, rungs=5):
        self.bests = {}  # by the founder's id
        self._rungs = rungs

    def random(self, rng):
        return {"foot": rng.random(), "rung": 0}

    def breed(self, parents, rng):
        return {**parents[0].structure, "rung": parents[0].structure["rung"] + 1, "n": rng.random()}

    def evaluate(self, structure, parents):
        fitness = structure["foot"] + min(structure["rung"], self._rungs) / 100
        founder = structure_id({"foot": structure["foot"], "rung": 0}).hex()
        self.bests[founder] = max(fitness, self.bests.get(founder, fitness))
        return Result(fitness, repr(fitness).encode())


class Rising:
    """Each structure is better than all before it, up to a number of them."""

    def __init__(self, improvements):
        self.made = self.improved_at = self._bred = 0
        self._improvements = improvements

    def random(self, rng):
        self._bred += 1
        return self._bred

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        self.made += 1
        if structure >= self._improvements:
            self.improved_at = self.improved_at or self.made
        return Result(min(structure, self._improvements))


def test_the_best_of_each_lineage_is_read_with_its_weights_though_it_is_far_below_the_floor(monkeypatch):
    monkeypatch.setattr(policy, "FIRST_REVIEW", 2)
    problem = Ladders()

    async def script(stage, machines):
        await sleep(stage, 30)
        for node in evolving(machines).values():
            node.breeder.pause()
        await sleep(stage, 5)
        listed = (await machines[0].request("lineages", 16)).candidates
        del problem.bests[next(iter(problem.bests))]  # the reference of `init`, which is no result of the run
        assert [(each.lineage, each.fitness) for each in listed] == sorted(
            problem.bests.items(), key=lambda each: -each[1]
        )[:16]
        assert listed[0].id == (await machines[1].request("best", None)).id
        assert listed[0].alive and not all(each.alive for each in listed)
        for each in listed:
            assert await machines[2].request("weights", each.id) == repr(each.fitness).encode()
            assert (await machines[2].request("get", each.id)).origin.lineage == each.lineage
        assert listed[5].fitness < (await machines[2].request("top", 3)).candidates[-1].fitness
        status = await machines[3].request("status", None)
        heads = {head.lineage for node in evolving(machines).values() for head in node.state.islands.heads()}
        assert status.lineages == len(heads) > 5
        assert 0 < status.success_share < 0.7

    follow(calm(4, ISLANDS, ArchiveSettings(size=3), workload=QUICK, duration_s=45), script, problem)


def test_status_says_how_long_ago_the_best_improved():
    async def script(stage, machines):
        await sleep(stage, 30)
        return await machines[1].request("status", None), stage.now(), list(stage.history.all(Evaluation))

    _, (status, time, made) = follow(calm(4, ISLANDS, workload=QUICK, duration_s=35), script, Rising(300))
    improved_at = 1 + [each.fitness for each in made].index(300)
    assert 0 <= time - made[improved_at - 1].end - status.since_improvement_s < 5
    assert 0 <= len(made) - improved_at - status.evaluations_since_improvement < 5 * 40


@pytest.mark.parametrize(
    "faults",
    [(), (Churn(per_minute=1, down_s=2, empty=0.5),), (Partition(at_s=0, for_s=30, victims=(0, 1)),)],
    ids=["calm", "churn", "a side that hears of no improvement"],
)
def test_a_run_stops_once_it_has_stopped_improving_and_no_sooner(faults):
    stop, problem = StopRules(evaluations_without_improvement=300), Rising(2000)
    run = watch(calm(5, ISLANDS, stop=stop, workload=QUICK, faults=faults, duration_s=90), problem=problem)
    assert events(run, "stopping")[0].fields["reason"] == "the best has not improved in 300 evaluations"
    assert 300 <= problem.made - problem.improved_at < 300 + 10 * 50 and problem.improved_at


def test_a_run_that_stopped_improving_is_continued_only_with_a_longer_rule():
    problem = Rising(50)

    async def script(stage, machines):
        with pytest.raises(Conflict, match="has not improved"):
            await sleep(stage, 5)
            await machines[0].request("change_stop_rules", {"evaluations_without_improvement": 1})
        for rule in (1000, None):
            while (await machines[0].request("status", None)).state != "finished":
                await sleep(stage, 1)
            with pytest.raises(Conflict, match="has not improved"):
                await machines[0].request("resume", {})
            if rule:
                assert problem.made < rule
                await machines[0].request("resume", {"evaluations_without_improvement": rule})
        return problem.made

    scenario = calm(4, ISLANDS, stop=StopRules(evaluations_without_improvement=400), workload=QUICK)
    assert 1000 < follow(replace(scenario, duration_s=70), script, problem)[1] < 1500


def test_small_islands_keep_the_bests_of_sixteen_lineages():
    islands = policy.Islands(IslandSettings(count=1, population=4), 1, Random(0))
    for number in range(20):
        islands.note_best(seal(structure_id(number), canonical(number), (), Result(number)), str(number))
    assert sorted(map(int, islands.bests)) == list(range(4, 20))


def test_a_lineage_that_has_just_improved_stays_listed():
    """Every child is the best so far, so its lineage's best is often above the one that has its copies."""

    async def script(stage, machines):
        await sleep(stage, 6)
        for _ in range(40):
            bests = (each for node in evolving(machines).values() for each in node.state.islands.bests.values())
            leading = {each.lineage for each in sorted(bests, key=lambda each: -each.fitness)[:6]}
            assert leading <= {each.lineage for each in (await machines[0].request("lineages", 16)).candidates}
            await sleep(stage, 0.13)

    islands = IslandSettings(count=3, population=1, founders=1, draw_every=0)
    follow(calm(4, islands, workload=QUICK, duration_s=60), script, Rising(10**6))


class Plateau(Rising):
    def random(self, rng):
        """The later structures have the higher ids."""
        while (structure_id(number := super().random(rng))[0] >= 128) != (number > 600):
            pass
        return number

    def evaluate(self, structure, parents):
        return Result(1.0)


def test_lineages_that_tie_with_the_best_are_listed_after_it(monkeypatch):
    monkeypatch.setattr(policy, "FIRST_REVIEW", 2)

    async def script(stage, machines):
        await sleep(stage, 20)
        late = seal(b"\xff" * 16, b"0", (), Result(1.0))  # a peer that has 16 lineages takes in no further tie
        evolving(machines)[1].state.islands.bests[late.lineage] = late
        return await machines[0].request("best", None), (await machines[0].request("lineages", 16)).candidates

    scenario = calm(4, ISLANDS, ArchiveSettings(size=1), workload=QUICK, duration_s=30)
    best, listed = follow(scenario, script, Plateau(0))[1]
    assert len(listed) == 16 and listed[0].id == best.id < listed[1].id


def test_the_lineages_of_a_leaver_are_listed_or_said_to_be_out_of_reach():
    async def script(stage, machines):
        await sleep(stage, 6)
        for node in evolving(machines).values():
            node.breeder.pause()
        await sleep(stage, 3)
        before = (await machines[0].request("lineages", 16)).candidates
        await machines[0].request("drain", (3,))
        for _ in range(150):
            listed = await machines[0].request("lineages", 16)
            assert listed.unreachable or [each.id for each in listed.candidates] == [each.id for each in before]
            await sleep(stage, 0.02)
        assert not listed.unreachable and not machines[3].processes

    follow(calm(4, ISLANDS, workload=QUICK, duration_s=25), script, Ladders())
