"""Selection and migration."""

from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.record import seal
from evoring.model.search import IslandSettings, ProblemSettings, StopRules
from evoring.peer.search import islands as policy
from evoring.peer.search.islands import Islands
from evoring.proving.faults import BadNetwork
from evoring.proving.history import Call, Evaluation, Listing
from studies.hills import Hills
from studies.quality import search
from studies.rings import Setting
from tests.peer.watched import calm, events, evolving, watch

ISLANDS = IslandSettings(population=5)


def record(number, fitness):
    return seal(structure_id(number), canonical(number), (), Result(fitness))


def bests(boot):
    return [boot.state.islands.members(island)[0] for island in range(boot.state.islands.count)]


def hill(record):
    return record.candidate().structure["hill"]


def test_a_migrant_delivered_twice_is_held_once():
    islands = Islands(ISLANDS, 1, Random(0))
    assert islands.add_migrant(record(0, 1.0))
    for _ in range(20):
        assert not islands.add_migrant(record(0, 1.0))
        assert not islands.add_migrant(record(0, 2.0))  # the same structure, evaluated elsewhere
    assert [each for island in range(4) for each in islands.members(island)] == [record(0, 1.0)]


def test_every_open_island_advances_and_holds_nobody_twice_though_every_message_comes_twice():
    seen = []

    def look(stage, machines):
        if stage.now() > 15:
            boots = evolving(machines).values()
            seen.append([bests(boot)[0].fitness for boot in boots])
            for boot in boots:
                ids = [each.id for island in range(4) for each in boot.state.islands.members(island)]
                assert len(set(ids)) == len(ids) and (len(ids) == 20 or stage.now() < 18)  # they fill until then

    scenario = calm(islands=replace(ISLANDS, draw_every=2), duration_s=60, faults=(BadNetwork(duplicate=1),))
    watch(scenario, look, problem=Hills(0))
    assert len(seen[0]) == 6
    assert all(last > first for first, last in zip(seen[0], seen[-1], strict=True))


class Planted(Hills):
    """One child, and only one, lands on a hill whose foot is above every other's summit."""

    def __init__(self, seed, child):
        super().__init__(seed)
        self.winner = len(self.feet) - 1
        self.feet[self.winner], self.summits[self.winner] = 2.0, 3.0
        self._children_to_go = child

    def random(self, rng):
        return {**super().random(rng), "hill": rng.randrange(self.winner)}

    def breed(self, parents, rng):
        self._children_to_go -= 1
        child = super().breed(parents, rng)
        return {**child, "hill": self.winner} if self._children_to_go == 0 else child


def test_a_planted_winner_reaches_every_open_island_and_no_sheltered_one():
    problem, last = Planted(0, child=500), {}

    def look(stage, machines):
        last.update(evolving(machines))

    watch(calm(peers=12, islands=ISLANDS, duration_s=150), look, problem=problem)
    families = [[hill(best) for best in bests(boot)] for boot in last.values()]
    assert [family[0] for family in families] == [problem.winner] * 12
    assert [each for family in families for each in family[1:]].count(
        problem.winner
    ) <= 1  # it may have been born on one
    assert len({family[3] for family in families}) >= 6


class Traced(Planted):
    """Two groups may choose one hill by chance, but not one ancestor."""

    def random(self, rng):
        structure = super().random(rng)
        return {**structure, "ancestor": structure["bits"]}


def families_of_groups(born_on):
    """14 peers of four cores form groups of two, of which those from 4 to 11 are sheltered. Each refills once."""
    problem, last = Traced(0, child=0), {}
    winner = {"hill": problem.winner, "bits": "0", "ancestor": "0"}
    planted = seal(structure_id(winner), canonical(winner), (), problem.evaluate(winner, []))

    def look(stage, machines):
        last.update(evolving(machines))
        if round(stage.now()) == 10:
            last[born_on].state.islands.add_migrant(planted)
        for node in last.values() if round(stage.now()) == 25 else ():
            node.state.islands.configure(replace(islands, population=6))
            stage.loop.create_task(node.migration.refill())

    scenario = calm(peers=14, islands=(islands := replace(ISLANDS, count=1, draw_every=5, wide=False)), duration_s=30)
    watch(replace(scenario, ring=replace(scenario.ring, evaluators=4)), look, problem=problem)
    families = [hill(bests(last[peer])[0]) for peer in range(14)]
    assert {*families[:4], *families[12:]} == {problem.winner}
    ancestors = [bests(last[peer])[0].candidate().structure["ancestor"] for peer in range(4, 12)]
    return families[4:12], problem.winner, ancestors


def test_a_winner_from_a_sheltered_group_reaches_the_open_groups_and_no_other():
    families, winner, ancestors = families_of_groups(born_on=6)
    assert families[::2] == families[1::2]
    assert families.count(winner) == 2
    assert len({(at // 2, ancestor) for at, ancestor in enumerate(ancestors)}) == len(set(ancestors))


def test_sheltered_groups_that_stall_mix_with_each_other_but_never_with_an_open_one(monkeypatch):
    monkeypatch.setattr(policy, "MIX_AFTER", 0)
    families, winner, _ = families_of_groups(born_on=3)
    assert len(set(families)) == 1
    assert winner not in families


def test_the_ring_finds_more_than_its_peers_in_isolation():
    setting = Setting(8, 2400, ISLANDS, archive_size=20)
    one_hill = Hills(0, count=1)  # with many, luck in the choice of hill would decide a single run
    pairs = ([search(one_hill, arm, setting, seed) for arm in ("ring", "isolated")] for seed in range(3))
    needed = [ring.evaluations_to(isolated.steps[-1].fitness) for ring, isolated in pairs]
    assert sum(needed) / len(needed) <= 0.7 * setting.evaluations


class Shifted(Hills):
    def __init__(self, sign, shift):
        super().__init__(0)
        self._sign, self._shift = sign, shift

    def evaluate(self, structure, parents):
        return Result(self._sign * (super().evaluate(structure, parents).fitness + self._shift))


@pytest.mark.parametrize("target", [0.0, -5.0, 5.0])
def test_minimizing_is_maximizing_in_a_mirror(target):
    """The same children in the same order, and so the same selection, archive, best and stop."""

    def story(direction, sign):
        scenario = calm(islands=ISLANDS, stop=StopRules(target_fitness=sign * target), duration_s=90)
        scenario = replace(scenario, search=replace(scenario.search, problem=ProblemSettings(direction=direction)))
        scenario = replace(scenario, clients=replace(scenario.clients, per_second=1, get=0, submit=0))
        run = watch(scenario, problem=Shifted(sign, target - 0.35))
        assert sign * run.best.fitness >= target
        assert 15 < events(run, "stopping")[0].time - run.zero_s < scenario.duration_s
        reads = [*run.history.all(Call), *run.history.all(Listing)]
        read = [[(id, sign * fitness) for id, fitness in each.candidates] for each in reads]
        return [(each.id, sign * each.fitness) for each in run.history.all(Evaluation)], read

    assert story("minimize", -1) == story("maximize", 1)
