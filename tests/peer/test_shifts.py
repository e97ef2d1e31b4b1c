"""Simulated machines whose noisy scores shift, although no file does."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from evoring.evaluate.checks.noise import ENOUGH, FEWEST
from evoring.evaluate.checks.shift_test import FEW
from evoring.model.baseline import Baseline
from evoring.proving.faults import Join, Kill, Partition
from evoring.proving.history import Evaluation
from evoring.proving.sim import stage
from tests.peer.fixtures.evaluator_check import Flat, evaluations, old_run, ring  # noqa: F401
from tests.peer.watched import events, evolving

# ruff: noqa: F811


@pytest.fixture
def noisy(ring):
    """`shift(peer, time)` is in standard deviations. The machine of `init` has the noise too."""

    class Noisy(Flat):
        rng = Random(0)

        def evaluate(self, structure, parents):
            play.calls[structure] += 1
            return replace(super().evaluate(structure, parents), fitness=self.rng.gauss())

    def play(shift, **changes):
        return ring(lambda peer, time, _: shift(peer, time), noisy=True, problem=Noisy(), **changes)

    play.calls = Counter()
    play.draws = lambda: play.calls[next(iter(play.calls))]  # of the first structure
    return play


def test_a_machine_that_differs_in_no_file_is_refused(ring):
    faults = (Join(at_s=10, victims=(1,)),)
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=faults, noisy=True, duration_s=30)
    assert evaluations(run, 0)
    assert not evaluations(run, 1), f"it made {evaluations(run, 1)} evaluations"


@pytest.mark.parametrize(("shift", "slots"), [(3, 1), (-3, 8)])
def test_a_shift_holds_its_machine_and_every_peer_flags_its_last_results(noisy, shift, slots):
    flags = {}

    def look(stage, machines):
        flags.update({peer: node.ctx.flagged() for peer, node in evolving(machines).items()})

    run, stopped = noisy(
        lambda peer, time: shift * (peer == 1 and time > 20),
        peers=3,
        slots=slots,
        cost_s=0.05 * slots,
        duration_s=40,
        look=look,
    )
    (flagged,), (refusal,) = flags[0], events(run, "fitness_differs")
    assert stopped == {1} and 0 < evaluations(run, 1, 20) - evaluations(run, 1, refusal.time) <= 250
    assert flags[2] == [flagged] and "flagged" in refusal.fields["message"]
    assert "fork --rescore" in refusal.fields["remedy"]


def test_sound_machines_that_differ_a_little_go_on_and_draw_for_a_hundredth(noisy):
    faults = Kill(at_s=5, victims=(1,), for_s=2), Partition(at_s=10, for_s=5, victims=(2,))
    run, stopped = noisy(lambda peer, _: 0.3 * (peer - 1), peers=3, cost_s=0.01, duration_s=25, faults=faults)
    assert not stopped
    made, drawn = len(run.history.all(Evaluation)), noisy.draws() - ENOUGH  # those of `init`
    assert 0.005 * made < drawn < 0.0125 * made  # with those of starts and of the finish


def test_a_shift_just_before_the_finish_keeps_its_peer_from_being_done(noisy):
    run, stopped = noisy(lambda peer, time: 3 * (peer == 1 and time > 9), peers=3, duration_s=10, finish_within_s=15)
    assert stopped == {1} and {each.peer for each in events(run, "done")} == {0, 2}


def test_a_restart_tests_the_machine_before_it_evaluates(noisy):
    faults = (Kill(at_s=10, victims=(1,), for_s=4),)
    run, stopped = noisy(lambda peer, time: 3 * (peer == 1 and time > 13), peers=3, faults=faults, duration_s=30)
    assert stopped == {1} and not evaluations(run, 1, 13)


@pytest.mark.parametrize("cost_s", [0.2, 10])
def test_a_run_without_a_baseline_gains_one_that_survives_restarts_and_reaches_joiners(noisy, old_run, cost_s):
    late_s = 45 * cost_s + 5
    faults = Kill(at_s=late_s, victims=(0, 1, 2), for_s=1), Join(at_s=late_s + 5, victims=(3, 4))
    options = {
        "peers": 3,
        "spare": 2,
        "cost_s": cost_s,
        "slots": 4,
        "duration_s": late_s + 15 + 14 * cost_s,
        "faults": faults,
    }
    run, stopped = noisy(lambda peer, _: 5 * (peer == 4), **options)
    assert stopped == {4} and evaluations(run, 3) and not evaluations(run, 4)


def test_a_baseline_with_nothing_to_test_holds_nothing_up(ring, monkeypatch):
    """As after `noisy` has been turned off, or if a measured objective never varies."""
    baseline = Baseline("0.25", 0.0, 0.1, ((0.125,),) * ENOUGH)
    monkeypatch.setattr(stage, "with_baseline", lambda reference, *_: replace(reference, baseline=baseline))
    run, stopped = ring(lambda *_: 0, peers=1, duration_s=5)
    assert evaluations(run, 0) and events(run, "finished") and not stopped


@pytest.mark.parametrize(("cost_s", "shifts_after", "rounds"), [(3, 12, 20), (3, 100, 400), (20, 20, 50)])
def test_a_shift_before_the_baseline_is_complete_holds_its_machine(noisy, old_run, cost_s, shifts_after, rounds):
    options = {"peers": 1, "slots": 1, "cost_s": cost_s, "duration_s": rounds * cost_s, "finish_within_s": 100 * cost_s}
    _, stopped = noisy(lambda _, time: 10 * (time > shifts_after * cost_s), **options)
    assert stopped == {0}


def test_a_sound_run_that_is_too_short_for_a_baseline_makes_few_draws(noisy, old_run):
    run, stopped = noisy(lambda *_: 0, peers=1, slots=1, cost_s=3, duration_s=60, finish_within_s=200)
    assert not stopped and events(run, "finished") and FEW < max(noisy.calls.values()) < FEWEST
