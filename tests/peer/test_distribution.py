"""One distribution for the ring, in the simulator. The checker judges each run too."""

import numpy as np
import pytest
from msgspec.structs import replace

from evoring import Array, FunctionProblem
from evoring.model.generations import Generation, Step, Terms
from evoring.model.search import ArchiveSettings, IslandSettings, StopRules
from evoring.optimize.methods.gradient import Gradient
from evoring.optimize.methods.strategy import Strategy
from evoring.peer.rpc.hubs import Hub, usual_hub
from evoring.proving.faults import Kill, Partition, PowerLoss
from evoring.proving.sim import world
from evoring.proving.sim.old_run import OldFolders
from evoring.proving.sim.stage import Stage
from tests.peer.fixtures.imports import draw_out, fork
from tests.peer.fixtures.winner import last_status
from tests.peer.watched import calm, events, evolving, watch

PEERS = 5


def distance(x):
    return float(((x - 1) ** 2).mean())


class Watched:
    """A noisy search, and each peer's generation in every second from time zero."""

    def __init__(self, faults=(), duration_s=25.0, size=200, stop=None, look=lambda nodes: None):
        noise, self.held, self.owners = np.random.default_rng(0), [], []
        scenario = calm(PEERS, IslandSettings(1, 8), ArchiveSettings(size=8), stop, duration_s=duration_s)
        settings = replace(scenario.search.problem, noisy=True, direction="minimize")
        scenario = replace(scenario, search=replace(scenario.search, problem=settings), faults=tuple(faults))
        self.problem = FunctionProblem(lambda x: distance(x) + noise.normal(0, 0.01), Array(size, scale=0.1))
        self.problem.use_settings(settings)

        def note(stage, machines):
            look(nodes := evolving(machines))
            self.held.append({id: node.state.generation.header for id, node in nodes.items() if node.state.generation})
            self.owners.append({usual_hub(node.ctx, Hub.TOP) for node in nodes.values()})

        scenario = replace(scenario, workload=replace(scenario.workload, cost_s=0.05))
        self.run = watch(scenario, note, problem=self.problem)
        del self.held[: int(self.run.zero_s)], self.owners[: int(self.run.zero_s)]

    def steps(self, at_s):
        return [each.generation for each in self.held[at_s].values()]

    def goes_on_from(self, before_s, after_s):
        oldest = min(self.held[before_s].values(), key=lambda each: each.generation)
        return all(each.descends_from(*oldest.name) for each in self.held[after_s].values())


@pytest.fixture(scope="module")
def owner():
    (only,) = Watched(duration_s=2.0).owners[1]
    return only


def chain(last, author, count, merit):
    for _ in range(count):
        last = Generation.after(last, author, Step(b"", Terms("any", 1, merit=merit)), 1.0)
    return last


def test_a_descendant_wins_and_of_two_branches_the_better_unless_it_is_very_short():
    trunk = chain(None, 1, 10, merit=9.0)
    long, better, short = chain(trunk, 2, 50, 1.0), chain(trunk, 1, 5, 2.0), chain(trunk, 3, 1, 3.0)
    for winner, loser in [(long, trunk), (better, long), (long, short), (long, chain(None, 4, 1, None))]:
        assert winner.beats(loser) and not loser.beats(winner)
    assert not long.beats(long) and Generation.of(long.record) == long


@pytest.mark.parametrize("size", [200, 1200], ids=["small", "large"])
def test_all_peers_draw_from_one_distribution_and_its_centre_is_the_winner(size):
    search = Watched(duration_s=40.0, size=size, stop=StopRules(evaluations=3000))
    assert len(events(search.run, "generation_made")) == 1 and max(search.steps(20)) - min(search.steps(20)) <= 1
    centre = next(iter(search.held[-1].values()))
    winner = last_status(search.run).winner
    assert winner.mean < -centre.terms.merit < 0.9  # which is that of its samples
    assert winner.repeats > 20
    means = [each.fields["mean"] for each in events(search.run, "measured")]
    assert len(means) >= 5 and means[:4] == sorted(means[:4], reverse=True)  # the winner has followed it


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_the_next_peer_goes_on_when_the_owner_dies_and_the_owner_comes_back_to_that(owner, disk):
    search = Watched([Kill(at_s=8, for_s=6, victims=(owner,), disk=disk, old_by_s=7)])
    assert min(search.steps(13)) > max(search.steps(9)) + 5 and search.goes_on_from(6, 13)
    assert len(search.steps(22)) == PEERS and search.goes_on_from(13, 22)
    assert min(search.steps(22)) > max(search.steps(18)) + 5


def test_a_power_cut_on_every_peer_loses_a_few_seconds_of_it():
    search = Watched([PowerLoss(at_s=10, for_s=2, victims="everyone")])
    assert search.goes_on_from(5, 22) and min(search.steps(22)) > max(search.steps(8)) + 5


@pytest.mark.parametrize("has_the_owner", [False, True])
def test_both_sides_of_a_partition_go_on_and_then_the_better_wins(owner, has_the_owner):
    alone = owner if has_the_owner else (owner + 1) % PEERS
    search = Watched([Partition(at_s=2, for_s=15, victims=(alone,))], duration_s=30.0)
    other, before, after = (alone + 1) % PEERS, search.held[7], search.held[15]
    assert all(after[id].generation > before[id].generation + 2 for id in range(PEERS))
    assert after[other].terms.merit > after[alone].terms.merit
    assert all(each.descends_from(*after[other].name) for each in search.held[28].values())
    assert max(search.steps(28)) - min(search.steps(28)) <= 1


def test_cma_es_spans_the_ring_and_outlasts_its_owner(owner):
    faults = (Kill(at_s=5, for_s=3, victims=(owner,)),)
    scenario = calm(PEERS, IslandSettings(1, 8), ArchiveSettings(size=8), duration_s=20.0, faults=faults)
    settings = replace(scenario.search.problem, direction="minimize", method="es")
    scenario = replace(scenario, search=replace(scenario.search, problem=settings))
    turn = np.linalg.qr(np.random.default_rng(0).standard_normal((6, 6)))[0] * np.geomspace(1, 100, 6)
    problem = FunctionProblem(lambda x: float((((x - 1) @ turn) ** 2).sum()), Array(6, -5, 5))
    problem.use_settings(settings)
    run = watch(replace(scenario, workload=replace(scenario.workload, cost_s=0.05)), problem=problem)
    assert run.best.fitness < 1e-8 and not events(run, "evaluation_failed")


def test_an_owner_whose_evaluator_does_not_answer_passes_the_scores_on(owner):
    def lose_its_orders(nodes):
        if owner in nodes and (held := nodes[owner].state.generation) and held.header.generation > 5:
            weights = nodes[owner].breeder.weights
            weights.submit = lambda orders: type(weights).submit(weights, [o for o in orders if getattr(o, "seed", 1)])

    search = Watched(look=lose_its_orders)
    assert min(search.steps(22)) > max(search.steps(16)) + 10


def test_a_free_function_has_whole_generations_of_cma_es_in_time_and_the_islands_between_them(monkeypatch):
    told, advance = [], Strategy.advance
    monkeypatch.setattr(Strategy, "advance", lambda own, some, *rest: told.append(some) or advance(own, some, *rest))
    scenario = calm(1, IslandSettings(1, 8), ArchiveSettings(size=8), StopRules(target_fitness=1e-6), duration_s=20.0)
    scenario = replace(
        scenario, search=replace(scenario.search, problem=replace(scenario.problem, direction="minimize"))
    )
    problem = FunctionProblem(lambda x: float(np.abs(np.cumsum(x) - 1) @ 3.0 ** np.arange(5)), Array(5, -5, 5))
    problem.use_settings(scenario.problem)
    run = watch(replace(scenario, workload=replace(scenario.workload, cost_s=1e-4)), problem=problem)
    timely = [sum(not each.age for each in some) for some in told]
    assert run.best.fitness <= 1e-6 and np.median(timely) >= 0.9 * 64


def test_a_forks_distribution_begins_at_the_best_result_though_the_owner_imports_nothing(monkeypatch):
    """As with a backup, no peer has a folder of its own. The parts are also slow to read."""
    look, begin, begun = OldFolders.look, Gradient._begin, []

    def note(method, members, *rest):
        begun.append(members)
        return begin(method, members, *rest)

    monkeypatch.setattr(world, "Stage", lambda scenario, _, *rest: Stage(scenario, problem, *rest))  # the old run's too
    monkeypatch.setattr(OldFolders, "look", lambda source: (look(source)[0], []))
    monkeypatch.setattr(Gradient, "_begin", note)
    draw_out(monkeypatch)
    scenario, stages = replace(fork(3, 2, duration_s=12), settle_s=5.0), []
    settings = replace(scenario.search.problem, direction="minimize")
    scenario = replace(scenario, search=replace(scenario.search, problem=settings, stop=StopRules()))
    problem = FunctionProblem(distance, Array(1200, start=0.0, scale=0.1))
    problem.use_settings(settings)
    watch(scenario, lambda stage, _: stages.append(stage), problem=problem, must_pass=False)
    old_best = min(each.fitness for each in stages[-1].old.results.values() if each.is_settled)
    assert len(begun) == 2 and begun[1] and begun[1][0].fitness <= old_best < 1.0
