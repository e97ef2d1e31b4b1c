"""The wide island: its replica, its share of the children, and its pushes, on their own and through faults."""

import statistics
from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result
from evoring.model.search import ArchiveSettings, IslandSettings, ProblemSettings
from evoring.peer.search.islands import OPEN, WIDE, Islands
from evoring.peer.search.wide import SIZE, WideIsland
from evoring.proving.faults import Join, Kill, Partition
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow, sleep
from tests.peer.fixtures.policy import result
from tests.peer.watched import calm, evolving, watch


class Climb:
    """A child is its better parent plus a step, which seldom goes up. No score exceeds `top`."""

    def __init__(self, top=1e9, weights=b""):
        self.top, self.weights = top, weights

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return parents[0].structure + rng.gauss(-1.5, 1)

    def evaluate(self, structure, parents):
        return Result(self.top - abs(self.top - structure) if structure > self.top else structure, self.weights)


def ring(peers=8, evaluators=4, duration_s=40, **changes):
    scenario = calm(peers, changes.pop("islands", IslandSettings()), warm_up=0, duration_s=duration_s, **changes)
    return replace(scenario, ring=replace(scenario.ring, evaluators=evaluators), workload=Shape(cost_s=0.8))


def nodes_at(scenario, problem, times, look):
    async def script(stage, machines):
        seen = []
        for at_s in times:
            await sleep(stage, at_s - stage.now())
            seen.append([look(node) for node in evolving(machines).values()])
        return seen

    run, seen = follow(scenario, script, problem)
    assert run.passed, run.failure
    return seen


def test_replicas_agree_whatever_the_order_of_their_news():
    records, replicas = [result(fitness) for fitness in range(100)], [WideIsland() for _ in range(3)]
    for seed, wide in enumerate(replicas):
        for record in Random(seed).sample(records * 2, 200):
            wide.add(record, record.fitness)
        assert [each.record for each in wide.entries] == records[: -SIZE - 1 : -1]


def test_the_lower_the_credit_the_better_a_result_must_be_to_be_pushed():
    def is_pushed(fitness, credit):
        wide = WideIsland()
        wide.note_children([1.0])
        for known in range(10):
            wide.add(result(known), known)
        wide.add(result(fitness), fitness, is_known=False)
        return wide.news()[0] < credit

    assert [is_pushed(6.5, credit) for credit in (4, 3)] == [True, False]
    assert [is_pushed(fitness, 0.5) for fitness in (9.01, 9)] == [True, False]
    assert [is_pushed(fitness, -4) for fitness in (10, 9.1)] == [True, False]


@pytest.mark.parametrize("scale", [1e-9, 1, 1e9])
def test_the_share_follows_gains_that_are_large_beside_a_childs_usual_loss(scale):
    wide = WideIsland()
    wide.add(result(0), 0)
    wide.note_children([-scale] * 20)
    wide.grow_older(4)
    assert wide.share < 0.01
    wide.add(result(scale / 100), scale / 100)
    assert wide.share < 0.02
    wide.add(result(scale), scale)
    assert wide.share > 0.95


def test_the_local_and_sheltered_islands_take_in_nothing_of_the_wide_line():
    islands, rng, made = Islands(IslandSettings(population=30), 1, Random(0)), Random(1), []
    for _ in range(3000):
        islands.wide.trend.momentum = 0.15
        (at,) = islands.next_islands(1)
        parents = () if islands.lacks_founders(at) else islands.parents(at, 1)[0]
        made.append((at, result(rng.random() + 10 * (at <= OPEN), parents)))
        islands.add_result(*made[-1], parents)
    assert 1300 < Counter(at for at, _ in made)[WIDE] < 1700
    assert islands.members(OPEN) == sorted((each for _, each in made), key=lambda each: -each.fitness)[:30]
    assert islands.size(islands.local) == 30
    assert max(each.fitness for at in range(1, 4) for each in islands.members(at)) < 1


def test_the_local_island_begins_with_a_whole_population_of_founders():
    islands, count = Islands(IslandSettings(population=50), 1.0, Random(0)), 0
    while islands.lacks_founders(islands.local):
        islands.add_result(islands.local, result(count := count + 1), ())
    assert count == 50


def test_large_results_leave_the_search_to_each_peers_own_islands():
    scenario = ring(3, 1, duration_s=20)
    (seen,) = nodes_at(scenario, Climb(weights=bytes(150_000)), [15], lambda node: (node.state.islands.wide, node.ctx))
    assert [(wide, ctx.rpc.sent_bytes["pushes"]) for wide, ctx in seen] == [(None, 0)] * 3


def test_a_ring_climbs_far_faster_with_it():
    def best(wide):
        return watch(ring(islands=IslandSettings(wide=wide)), problem=Climb()).best.fitness

    assert best(wide=True) > 2.5 * best(wide=False)


def test_with_noise_it_goes_on_climbing_past_its_lucky_draws():
    class Noisy(Climb):
        def breed(self, parents, rng):
            bred.append(parents[0].structure + rng.gauss(0, 0.6))
            return bred[-1]

        def evaluate(self, structure, parents):
            return Result(structure + noise.gauss(0, 3))

    bred, noise, scenario = [], Random(0), ring(4, 8, duration_s=80)
    watch(replace(scenario, search=replace(scenario.search, problem=ProblemSettings(noisy=True))), problem=Noisy())
    assert max(bred) > 15


@pytest.mark.parametrize("peers, weights_bytes", [(8, 100), (34, 25_000)])
def test_pushes_reach_every_peer_within_their_budget(peers, weights_bytes):
    def look(node):
        return node.ctx.rpc.sent_bytes["pushes"], node.state.islands.wide.best_merit

    scenario = ring(peers, 80 // peers, duration_s=15)
    first, last = nodes_at(scenario, Climb(weights=bytes(weights_bytes)), [5, 15], look)
    assert (
        1000
        < statistics.fmean(after - before for (before, _), (after, _) in zip(first, last, strict=True)) / 20
        < 40_000
    )
    bests = [best for _, best in last]
    assert max(bests) - min(bests) < 0.1 * max(bests)


def test_peers_that_make_many_results_hear_more_pushes():
    scenario = ring(4, 16, duration_s=15)
    first, last = nodes_at(
        scenario, Climb(weights=bytes(25_000)), [5, 15], lambda node: node.ctx.rpc.sent_bytes["pushes"]
    )
    made_bytes = 10 * 64 / 0.8 * 25_000
    assert 4 * 10 * 60_000 < sum(last) - sum(first) < 0.6 * made_bytes


class Steep(Climb):
    def breed(self, parents, rng):
        return parents[0].structure + rng.gauss(0, 1)


def test_leaders_that_the_floor_is_about_to_pass_are_not_sent():
    scenario = replace(ring(10, 2, duration_s=7), workload=Shape(cost_s=0.05))
    scenario = replace(scenario, search=replace(scenario.search, archive=ArchiveSettings(size=25)))
    first, last = nodes_at(scenario, Steep(), [4, 7], lambda node: (node.migration.deliveries, node.state.made))
    delivered, made = np.sum(last, axis=0) - np.sum(first, axis=0)
    assert 0 < delivered < 2 / 3 * made


def test_on_a_plateau_the_children_go_to_the_other_islands_and_the_pushes_stop():
    def look(node):
        return node.state.islands.wide_share, node.ctx.rpc.sent_bytes["pushes"], len(node.state.children)

    early, before, late = nodes_at(ring(4, duration_s=120), Climb(top=8), [6, 80, 120], look)
    assert all(share > 0.75 and children <= 4 for share, _, children in early), early
    assert all(share < 0.05 and children > 8 for share, _, children in late), late
    total, earlier = (sum(sent for _, sent, _ in each) for each in (late, before))
    assert total - earlier < 0.15 * total


def test_after_every_peer_is_killed_it_goes_on_from_the_best():
    run = watch(ring(faults=(Kill(at_s=20, victims=tuple(range(8)), for_s=5),)), problem=Climb())
    made = [(each.end - run.zero_s, each.fitness) for each in run.history.all(Evaluation)]
    before = max(fitness for at_s, fitness in made if at_s <= 20)
    assert statistics.median(fitness for at_s, fitness in made if 25 < at_s < 30) > before - 3
    assert max(fitness for at_s, fitness in made if at_s < 35) > before + 1


def test_both_sides_of_a_partition_climb_and_the_better_line_wins_after_it():
    scenario = ring(faults=(Partition(at_s=5, for_s=25, victims=(0,)),), duration_s=45)
    cut, apart, healed = nodes_at(scenario, Climb(), [8, 30, 42], lambda node: node.state.islands.wide.best_merit)
    assert cut[0] < apart[0] < apart[1] - 3
    assert healed[0] > apart[1] and max(healed) - min(healed) < 3


def test_a_fluke_leaves_every_replica():
    class Fluky(Climb):
        calls = 0

        def evaluate(self, structure, parents):
            self.calls += 1
            return Result(1000.0 if self.calls == 100 else structure)

    def look(stage, machines):
        seen.append([node.state.islands.wide.best_merit for node in evolving(machines).values()])

    seen = []
    run = watch(ring(3, duration_s=20), look, 0.1, Fluky(), must_pass=False)
    assert [1000] * 3 in seen and max(seen[-1]) < 100 and run.best.fitness < 100


def test_a_peer_that_restarts_or_joins_on_a_plateau_stays_with_the_other_islands():
    def look(stage, machines):
        shares[:] = (
            [node.state.islands.wide_share for node in evolving(machines).values()] if stage.now() < 118 else shares
        )

    shares, faults = [], (Kill(at_s=100, victims=(1,), for_s=2), Join(at_s=100, victims=(3,)))
    watch(ring(3, duration_s=120, spare=1, faults=faults), look, problem=Climb(top=8))
    assert len(shares) == 4 and max(shares) < 0.1, shares
