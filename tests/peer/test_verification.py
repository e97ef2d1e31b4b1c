"""A peer whose fitness function is not the run's must not contribute. tests/ring/test_fitness.py has real edits."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.record import SETUP
from evoring.model.search import IslandSettings
from evoring.proving.faults import Join, Kill, Partition
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Evaluator, Logged
from evoring.proving.sim.machine import Machine
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch


class Inherits:
    """A fitness below 1, which depends on a parent's weights although the structure does not name it."""

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, structure, parents):
        return Result((structure + (parents[0].weights[0] / 255 if parents else 0)) / 2, bytes([int(structure * 255)]))


def run_with(monkeypatch, error, peers=5, faults=(), cost_s=0.1, look=None):
    """`error(peer, time, fitness)` is added to each fitness."""
    evaluate = Logged.evaluate

    def wrongly(logged, structure, parents):
        result = evaluate(logged, structure, parents)
        return replace(result, fitness=result.fitness + error(logged._process[0], logged._now(), result.fitness))

    monkeypatch.setattr(Logged, "evaluate", wrongly)
    monkeypatch.setattr(Machine, "ended", lambda self, process, error: self._end(process, "exited", str(error)))
    islands = IslandSettings(count=1, population=10)
    scenario = calm(peers, islands, workload=Shape(cost_s=cost_s), duration_s=20, finish_within_s=5, faults=faults)
    run = watch(scenario, look, problem=Inherits(), must_pass=False)
    return run, {event.peer for event in events(run, "fitness_differs")}


def contributed(run):
    return [event for name in ("replicated", "archived") for event in events(run, name)]


@pytest.mark.parametrize(("peers", "wrong"), [(3, {0}), (3, {2}), (5, {0, 1}), (5, {0, 3}), (12, {4, 5, 6})])
@pytest.mark.parametrize("offset", [100, -0.01])
def test_peers_that_differ_from_the_very_start_are_outvoted(monkeypatch, peers, wrong, offset):
    run, stopped = run_with(monkeypatch, lambda peer, *_: offset * (peer in wrong), peers)
    assert stopped == wrong
    assert {event.peer for event in contributed(run)} <= set(range(peers)) - wrong
    assert contributed(run) or peers - len(wrong) < 3  # too few are left for three copies


def test_a_machine_that_goes_wrong_with_no_sign_sets_no_record(monkeypatch):
    seen = {}

    def look(stage, machines):
        seen.update({id: boot.progress.causes for id, boot in evolving(machines).items()})

    run, stopped = run_with(monkeypatch, lambda peer, time, _: 100 * (peer == 2 and time > 10), look=look)
    assert stopped == {2}
    assert [cause.peer for cause in seen[0] if "fitness function differs" in cause.error] == [2]
    assert max(event.fields["fitness"] for event in contributed(run)) < 1


def test_one_wild_result_is_no_record(monkeypatch):
    once = [100]
    run, stopped = run_with(monkeypatch, lambda peer, time, _: once.pop() if once and peer == 1 and time > 10 else 0)
    assert stopped == {1}
    assert max(event.fields["fitness"] for event in contributed(run)) < 1


def test_a_narrow_record_is_confirmed_once_records_are_rare(monkeypatch):
    run, stopped = run_with(
        monkeypatch, lambda peer, time, f: 0.5 if peer == 1 and time > 18 else min(0, 0.6 - f), cost_s=0.02
    )
    assert stopped == {1}
    assert max(event.fields["fitness"] for event in contributed(run)) < 0.61


def test_rounding_stops_nobody(monkeypatch):
    run, stopped = run_with(monkeypatch, lambda peer, _, fitness: fitness * peer * 1e-6)
    assert stopped == set() and events(run, "finished")


@pytest.mark.parametrize("peers", [1, 3])
def test_a_noisy_fitness_that_is_not_declared_stops_every_peer(monkeypatch, peers):
    run, stopped = run_with(monkeypatch, lambda peer, time, _: peer + time, peers)
    assert stopped == set(range(peers)) and not contributed(run)


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_a_peer_that_has_not_changed_is_not_checked_at_a_restart(monkeypatch, disk):
    run, _ = run_with(monkeypatch, lambda *_: 0, faults=(Kill(at_s=10, victims=(1,), for_s=1, disk=disk),))
    restarted = events(run, "restart", 1)[1].time
    assert not [event for event in events(run, "fitness_verified", 1) if restarted <= event.time < restarted + 5]
    assert sum(each.peer == 1 and restarted < each.end < restarted + 5 for each in run.history.all(Evaluation)) > 40
    first = [each.id for each in run.history.all(Evaluation) if each.end < run.zero_s + 3]
    assert len(first) - len(set(first)) <= 2 * 5


def test_slow_evaluations_are_verified_after_two_and_no_evaluator_idles(monkeypatch):
    run, _ = run_with(monkeypatch, lambda *_: 0, cost_s=4)
    assert (
        max(event.time for event in events(run, "fitness_verified")) < run.zero_s + 2 * 4 + 1 - run.scenario.warm_up_s
    )
    busy_s = sum(each.work_s for each in run.history.all(Evaluation) if each.end < run.zero_s + 18)
    assert busy_s == 5 * 4 * ((run.scenario.warm_up_s + 18) // 4)


@pytest.mark.parametrize("offset", [0, -0.01])
def test_a_whole_ring_that_restarts_with_new_inputs_is_held_to_its_old_results(monkeypatch, offset):
    version = property(lambda evaluator: (SETUP + (b"new!" if evaluator._loop.clock.now > 11.5 else b"old!"),))
    monkeypatch.setattr(Evaluator, "inputs", version)
    faults = (Kill(at_s=10, victims=(0, 1, 2), for_s=3),)
    run, stopped = run_with(monkeypatch, lambda _, time, __: offset * (time > 11.5), 3, faults)
    assert stopped == ({0, 1, 2} if offset else set())
    assert bool(events(run, "finished")) == (not offset)


@pytest.mark.parametrize("seed", range(3))
def test_a_newcomer_whose_checkers_are_cut_off_goes_on_evaluating(seed):
    faults = Join(at_s=5, victims=(16, 17, 18)), Partition(at_s=6.2, for_s=15, victims=(0, 1, 16, 17, 18))
    shape = Shape(cost_s=0.8, fill_cost_s=0.5, weights_bytes=1000)
    scenario = calm(16, IslandSettings(count=1, population=8), workload=shape, duration_s=22, seed=seed)
    evaluations = watch(replace(scenario, ring=replace(scenario.ring, spare=3), faults=faults)).history.all(Evaluation)
    for newcomer in (16, 17, 18):
        ends = sorted(each.end for each in evaluations if each.peer == newcomer)
        assert max(later - earlier for earlier, later in pairwise(ends)) < 4
