"""The sequential test itself, and a short form of the model in studies/shifts.py."""

import itertools
import statistics
from random import Random

import pytest

from evoring.evaluate.checks.noise import FEWEST, MOST, affordable_draws
from evoring.evaluate.checks.shift_test import FEW, FIRM, ShiftTest, begin_test
from evoring.model.baseline import Baseline, Flagged
from evoring.model.search import ProblemSettings, StopRules
from studies import shifts as model

AIMS = {"loss": "minimize", "cost": "minimize"}


def verdict(before, now, **settings):
    rng = Random(0)
    test = ShiftTest([before(rng) for _ in range(MOST)], ProblemSettings(objectives=AIMS, **settings), FIRM)
    while test.is_open:
        test.add(now(rng))
    return test.shift and test.shift.objective


def costs(factor):
    return lambda rng: (0.5, factor * rng.gauss(100))


@pytest.mark.parametrize("size", [FEWEST, MOST])
@pytest.mark.parametrize("case", model.NOISES)
def test_a_shift_of_three_deviations_is_held_soon_under_any_noise(case, size):
    delays, found = zip(*(model.delay(case, size, 3, seed) for seed in range(50)), strict=True)
    assert statistics.median(delays) < 200 and sorted(delays)[40] < 250 and sum(found) >= 49


@pytest.mark.parametrize("case", [*model.NOISES, "spread 3", "offset 0.5", "drift 0.3", "time"])
def test_a_sound_machine_is_not_held_in_three_weeks_and_draws_for_a_hundredth(case):
    held, share, _ = model.campaign(case, FEWEST, 0, machines=1)
    assert not held and 0 < share < 0.0102  # restarts come on top


@pytest.mark.parametrize(
    ("settings", "factor", "is_held"),
    [
        ({"noisy": True}, 1.1, True),
        ({"noisy": True}, 0.9, True),
        ({"noisy": True, "measured": ("loss",)}, 1.1, True),
        ({"noisy": True, "measured": ("cost",)}, 1e6, False),
        ({"noisy": True, "measured": ("cost",)}, 0.02, False),
        ({"noisy": True, "measured": ("cost",)}, 0, False),
        ({"noisy": True, "measured": ("cost",)}, 0.001, True),
        ({}, 0.02, False),
        ({}, 0.001, True),
        ({"measured": ()}, 1.1, True),
    ],
)
def test_only_a_measured_objective_may_change_with_the_machine(settings, factor, is_held):
    assert verdict(costs(1), costs(factor), **settings) == ("cost" if is_held else None)


def test_scores_that_differ_within_the_tolerance_are_ties():
    assert not verdict(lambda _: (1.0, 1.0), lambda _: (1.00001, 1.0), noisy=True)
    assert verdict(lambda _: (1.0, 1.0), lambda _: (1.001, 1.0), noisy=True) == "loss"


def test_measured_must_name_an_objective():
    with pytest.raises(ValueError, match="measured names 'time'"):
        ProblemSettings(objectives=AIMS, measured=("time",))


def test_a_short_run_of_slow_evaluations_makes_no_draws_at_once():
    assert affordable_draws(StopRules(evaluations=8), 1000, 0.1, 60) == MOST
    assert affordable_draws(StopRules(evaluations=100), 4, 0.1, 60) == 0
    assert affordable_draws(StopRules(duration_s=30), 4, 0.1, 60) == 0
    assert affordable_draws(StopRules(evaluations=250), 4, 0.1, 60) == 25
    assert affordable_draws(StopRules(), 0.1, 0.1, 60) == 0


def test_baselines_merge_alike_in_any_order():
    first, again, other = Flagged(5.0, 1, 6.0, "a"), Flagged(5.0, 1, 9.0, "a"), Flagged(7.0, 2, 8.0, "a")
    parts = Baseline("1", 2.0, draws=((1.0,),), flagged=(again,)), Baseline("2", 3.0), Baseline(flagged=(first, other))
    merged = {one.merged(two).merged(three) for one, two, three in itertools.permutations(parts)}
    assert merged == {Baseline("1", 2.0, draws=((1.0,),), flagged=(first, other))}


def test_a_few_draws_show_a_large_shift_and_cost_a_sound_machine_under_two():
    def tested(shift, rng):
        test = begin_test([(rng.gauss(),) for _ in range(FEW)], ProblemSettings(noisy=True), FIRM)
        while test.is_open:
            test.add((rng.gauss(shift),))
        return test

    sound = [tested(0, Random(seed)) for seed in range(2000)]
    assert not any(each.shift for each in sound) and statistics.mean(len(each.draws) for each in sound) < 2
    assert sum(bool(tested(shift, Random(seed)).shift) for seed in range(100) for shift in (-6, 6)) >= 198
