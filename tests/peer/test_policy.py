"""The policy of a peer's own islands: growth, restarts and the best of each lineage, also through crashes."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.peer.search import islands as policy
from evoring.peer.search.islands import OPEN, Islands
from evoring.proving.faults import Churn
from evoring.proving.workload import Shape
from studies.policy.compare import Arm, search
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.policy import NUMBERS, result
from tests.peer.watched import calm, evolving, watch


def evolve(islands, children, fitness):
    """Gives each result with its island. `fitness(island, parents)` scores a child."""
    made = []
    for _ in range(children):
        if islands.wide:
            islands.wide.grow_older(1 + 1 / (1 + len(made)))
        (island,) = islands.next_islands(1)
        parents = () if islands.lacks_founders(island) else islands.parents(island, 1)[0]
        made.append((island, result(fitness(island, parents), parents)))
        islands.add_result(*made[-1], parents)
    return made


def founders(made):
    return Counter(island for island, record in made if record.lineage == record.id.hex())


def test_islands_breed_after_a_few_founders_and_the_open_one_gets_the_children_while_it_improves():
    made = evolve(Islands(IslandSettings(wide=False), 1, Random(0)), 2000, lambda island, parents: next(NUMBERS))
    assert founders(made)[OPEN] == 8
    assert Counter(island for island, _ in made)[OPEN] > 1950


def test_islands_that_start_full_take_equal_turns():
    made = evolve(
        Islands(IslandSettings(population=20, founders=20, wide=False), 1, Random(0)), 480, lambda *_: next(NUMBERS)
    )
    assert founders(made[:80]) == {0: 20, 1: 20, 2: 20, 3: 20}
    assert Counter(island for island, _ in made[80:]) == {0: 100, 1: 100, 2: 100, 3: 100}


def test_a_stalled_open_island_breeds_from_more_members_and_leaves_most_children_to_the_others():
    rng, islands = Random(1), Islands(IslandSettings(tournament=1, wide=False), 1, Random(0))
    for fitness in range(200):
        islands.add_migrant(result(fitness))

    def least_first_parent():
        return min(parents[0].fitness for parents in islands.parents(OPEN, 500))

    assert least_first_parent() == 192
    made = evolve(islands, 8000, lambda island, parents: -rng.random())
    assert least_first_parent() < 50
    assert 0.25 < Counter(island for island, _ in made[-2000:])[OPEN] / 2000 < 0.4


@pytest.mark.parametrize(("pace", "catches_up"), [(0, False), (1e-3, False), (1, True)])
def test_a_sheltered_island_is_restarted_only_if_it_is_too_slow_to_catch_up(pace, catches_up):
    islands = Islands(IslandSettings(count=2, wide=False), 1, Random(0))
    islands.add_migrant(result(500))
    made = evolve(islands, 2500, lambda island, parents: parents[0].fitness + pace if parents and island else 0)
    assert founders(made)[1] > 8  # one that has caught up moves to the open island
    assert (islands.best_score > 500) == catches_up


def test_a_child_that_was_under_way_during_a_restart_does_not_take_over_the_new_lineage():
    islands = Islands(IslandSettings(count=2, population=8, wide=False), 1, Random(0))
    evolve(islands, 16, lambda island, parents: 0)
    (parents,) = islands.parents(1, 1)
    while islands.size(1):
        islands.note_attempts(1)
    islands.add_result(1, late := result(5, parents), parents)
    assert islands.members(1) == []
    assert islands.members(OPEN)[0] == late


@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("sign", [1, -1])
def test_through_restarts_the_best_population_and_the_best_of_the_leading_lineages_are_kept(sign, wide, monkeypatch):
    monkeypatch.setattr(policy, "FIRST_REVIEW", 2)
    rng, islands = Random(1), Islands(IslandSettings(population=20, founders=3, wide=wide), sign, Random(0))
    made = evolve(islands, 5000, lambda island, parents: rng.random())
    assert founders(made).total() > 500
    ranked = sorted((record for _, record in made), key=lambda record: -sign * record.fitness)
    assert all(record.id in islands for record in ranked[:20])
    bests = {}
    for record in ranked:
        bests.setdefault(record.lineage, record)
    assert islands.bests == dict(list(bests.items())[: policy.LINEAGES])


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_the_course_of_each_island_and_the_best_of_each_lineage_survive_a_crash(disk, monkeypatch):
    monkeypatch.setattr(policy, "FIRST_REVIEW", 2)

    def state(machines):
        islands = evolving(machines)[0].state.islands
        return (
            islands.island_stats,
            dict(islands.bests),
            [set(islands.members(island)) for island in range(islands.count)],
        )

    async def script(stage, machines):
        await sleep(stage, 20)
        while len({stats.size for stats in state(machines)[0][1:]}) == 1:  # restarts may draw equal sizes
            await sleep(stage, 0.1)
        for node in evolving(machines).values():
            node.breeder.pause()
        await sleep(stage, 5)
        await evolving(machines)[0].replicator.flush()
        await sleep(stage, 3)
        before = state(machines)
        machines[0].take_down("kill")
        machines[0].launch([machines[1].address], disk)
        while 0 not in evolving(machines):
            await sleep(stage, 0.001)
        return before, state(machines)

    scenario = calm(4, IslandSettings(population=12, founders=3), workload=Shape(cost_s=0.05, trend=0), duration_s=35)
    _, (before, after) = follow(scenario, script)
    assert after == before
    assert len({stats.size for stats in before[0][1:]}) > 1  # so there were restarts
    assert any(all(best not in members for members in before[2]) for best in before[1].values())


def test_every_promise_holds_while_islands_are_restarted_under_churn(monkeypatch):
    monkeypatch.setattr(policy, "FIRST_REVIEW", 1)
    faults = (Churn(per_minute=1.5, down_s=3, empty=0.3, old=0.1),)
    shape, lineages = Shape(cost_s=0.1, trend=0, weights_bytes=200), set()

    def look(stage, machines):
        lineages.update(head.lineage for node in evolving(machines).values() for head in node.state.islands.heads())

    scenario = calm(6, IslandSettings(population=6, founders=2), workload=shape, faults=faults, duration_s=40)
    watch(replace(scenario, clients=replace(scenario.clients, per_second=5)), look)
    assert len(lineages) > 5 * 6 * 4


def test_in_the_model_of_the_ring_it_needs_a_fraction_of_the_evaluations_of_the_first_policy():
    before, today = (search(Arm(name, 20, 40_000), "rastrigin", 0) for name in ("0.2.0", "today"))
    assert today.evaluations_to(before.after()) < 15_000
