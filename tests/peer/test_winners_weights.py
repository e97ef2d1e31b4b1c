"""A winner's mean is of the weights that its id names, and of independent draws."""

import asyncio
from random import Random

import pytest

from evoring import Result
from evoring.evaluate.checks.draws import Draws
from evoring.evaluate.checks.reproduction import Repeat
from evoring.model.record import seal
from evoring.model.search import StopRules
from evoring.proving.faults import Stop
from evoring.results.seal import merge
from tests.peer.fixtures.winner import Gaussian, last_status, noisy
from tests.peer.watched import events, evolving, watch


class Trained(Gaussian):
    """Its weights are their own true score."""

    def evaluate(self, structure, parents):
        return Result(super().evaluate(structure, parents).fitness, repr(-abs(structure)).encode())

    def rescore(self, candidate):
        return Result(self.noise.gauss(float(candidate.weights), 1))


@pytest.mark.parametrize("stop_after_s", [0.5, 6])
def test_a_luckier_result_that_takes_the_winners_id_is_measured_before_the_stop(stop_after_s):
    taken = []

    def look(stage, machines):
        if stage.now() > 18 and not taken:
            node = evolving(machines)[0]
            winner = node.register.run_state.contest.winner
            taken.append((winner, seal(winner.id, winner.structure, (), Result(50.0, b"-40"))))
            node.outbox.post(taken[0][1], submitted=True)

    scenario = noisy(StopRules(), faults=(Stop(at_s=12 + stop_after_s),), duration_s=25.0)
    run = watch(scenario, look, 0.1, Trained(), must_pass=False)  # the checker has seen no such evaluation
    ((before, luckier),), winner = taken, last_status(run).winner
    assert winner.repeats and (winner.mean < -35) == (winner.id == before.id.hex())
    entry = merge.Listed(luckier.fitness, 0, merge.Retention.LEADER)
    assert merge._unless_displaced(before, {luckier.ref: entry}, 1.0) is None
    assert merge._unless_displaced(before, {}, 1.0) == before


def test_repeats_that_all_equal_the_first_draw_are_one_draw():
    class Stored(Gaussian):
        def evaluate(self, structure, parents):
            return Result(Random(structure).gauss(-abs(structure), 1))

    last = last_status(watch(noisy(StopRules(evaluations=500), 1, duration_s=15.0), problem=Stored()))
    assert (last.winner.mean, last.winner.standard_error) == (last.candidates[0][1], None)


class Process:
    """A worker. `scores()` gives the draws of a new process."""

    def __init__(self, scores):
        self._scores, self.spawn = scores, asyncio.ensure_future
        self.renew()

    def renew(self):
        self._draws = self._scores()

    async def repeat(self, sample, scale):
        await asyncio.sleep(0)
        return Repeat(seal(sample[0].id, b"0", (), Result(next(self._draws))), (), True)


@pytest.mark.parametrize("workers", [1, 4])
@pytest.mark.parametrize("noise", ["cached", "sparse", "none"])
def test_a_cache_in_each_process_is_told_from_a_score_that_seldom_varies(workers, noise):
    rng = Random(0)

    def scores():
        first = rng.randrange(10) / 10
        while True:
            yield {"cached": first, "sparse": float(rng.random() < 0.9), "none": 0.5}[noise]

    for _ in range(50):
        draws = Draws(None, [(Process(scores), lambda: True) for _ in range(workers)])
        drawn = asyncio.run(draws.make([(seal(b"id", b"0", (), Result(2.0)),)] * 8))
        assert drawn is None if noise == "cached" else len(drawn[b"id"]) == 8


@pytest.mark.parametrize(("target", "reason"), [(0.9, "evaluations"), (0.0, "target")])
def test_after_a_flat_start_only_a_repeated_score_meets_the_target(target, reason):
    class Sparse(Gaussian):
        calls = 0

        def evaluate(self, structure, parents):
            self.calls += 1
            return Result(float(self.calls > 1100 and self.noise.random() < 0.025))

    run = watch(noisy(StopRules(1500, target_fitness=target), 1, 0.005, duration_s=15.0), problem=Sparse())
    assert reason in events(run, "done")[0].fields["reason"] and last_status(run).candidates[0][1] >= target
