import heapq
import time
import zlib
from collections import Counter
from random import Random

import pytest

from evoring.model.candidate import Candidate, structure_id
from evoring.proving import history as h
from evoring.proving.workload import Landscape, PlannedFailure, Shape, Workload, submission, weights_of


def landscape(**shape):
    return Landscape(Shape(**{"weights_bytes": 0} | shape), 0, 0, lambda item: None, lambda: 0.0)


def candidate(problem, structure):
    return Candidate(structure_id(structure).hex(), structure, problem.evaluate(structure, []).fitness)


def evolve(peers, members, ticks):
    """Peers of one island each, in step. Gives the counts of each quarter of the run."""
    rng = Random(1)
    problems = [landscape(members=members) for _ in range(peers)]
    islands = [
        sorted((c.fitness, c.id, c) for c in (candidate(p, p.random(rng)) for _ in range(members))) for p in problems
    ]
    top = sorted(heapq.nlargest(100, (member[0] for island in islands for member in island)))
    first_bred, quarters = {}, [Counter() for _ in range(4)]
    for tick in range(ticks):
        counts = quarters[4 * tick // ticks]
        for problem, island in zip(problems, islands, strict=True):
            child = candidate(problem, problem.breed([rng.choice(island)[2]], rng))
            counts[child.structure["kind"]] += 1
            if child.id in first_bred:
                counts["raced"] += tick - first_bred[child.id] <= 1
                continue
            first_bred[child.id] = tick
            counts["first"] += 1
            counts["entered"] += heapq.heappushpop(island, (child.fitness, child.id, child))[2] is not child
            counts["top"] += heapq.heappushpop(top, child.fitness) != child.fitness
    return quarters


def test_the_mix_of_children_holds_all_through_a_run():
    for counts in evolve(peers=16, members=200, ticks=2400):
        children = counts["new"] + counts["pool"]
        assert counts["pool"] / children == pytest.approx(0.3, abs=0.02)
        assert counts["entered"] / counts["first"] == pytest.approx(0.25, abs=0.04)
        assert 0.003 < counts["top"] / counts["first"] < 0.015
        assert counts["first"] - counts["new"] > 0.2 * counts["pool"]
        assert counts["raced"] > 0.02 * counts["pool"]


def test_a_restarted_peer_takes_its_clock_from_the_parents():
    parent = Candidate("", {"kind": "new", "age": 5000, "n": 1}, 0.0)
    assert landscape(rediscover_share=0).breed([parent], Random(1))["age"] == 5001


def test_weights_follow_from_the_id_and_do_not_compress():
    weights = landscape(weights_bytes=25_000).evaluate(submission(1), []).weights
    assert weights == weights_of(structure_id(submission(1)), 25_000)
    assert len(zlib.compress(weights)) >= 25_000


def test_minimizing_mirrors_maximizing_and_only_noise_breaks_repeats():
    fitness = landscape().evaluate(submission(1), []).fitness
    assert landscape(minimize=True).evaluate(submission(1), []).fitness == -fitness
    assert landscape(noise=1).evaluate(submission(1), []).fitness != fitness


def test_a_finite_space_and_failures_are_logged():
    log, rng = [], Random(1)
    problem = Landscape(Shape(space=200, failure_share=0.25, weights_bytes=0), 0, 0, log.append, lambda: 0.0)
    assert len({structure_id(problem.breed([], rng)) for _ in range(3000)}) == 200
    failing = next(s for s in map(submission, range(99)) if problem.fitness(structure_id(s), s) is None)
    with pytest.raises(PlannedFailure):
        problem.evaluate(failing, [])
    assert (log[-1].id, log[-1].fitness) == (structure_id(failing).hex(), None)


@pytest.mark.parametrize("cost", ["slept", "burnt"])
def test_a_real_evaluator_spends_the_cost_and_logs_it(tmp_path, monkeypatch, cost):
    monkeypatch.setenv("EVORING_PEER", "4")
    monkeypatch.setenv("EVORING_PEER_PID", "99")
    h.History([h.Setup(peers=5, cost=cost, weights_bytes=1)]).save(tmp_path)
    problem = Workload(cost=cost, log=str(tmp_path), cost_s=0.1)
    child, cpu_s = problem.breed([], Random(1)), time.thread_time()
    result = problem.evaluate(child, [])
    assert (time.thread_time() - cpu_s >= 0.1) == (cost == "burnt")
    (bred,), (logged,) = (h.load(tmp_path).all(kind) for kind in (h.Child, h.Evaluation))
    assert (logged.peer, logged.pid, logged.id, logged.fitness) == (4, 99, bred.id, result.fitness)
    assert logged.end - logged.begin > 0.099
    assert logged.work_s >= 0.1
