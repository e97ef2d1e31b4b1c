import random

import pytest

from evoring.model.halving import field_for, successive_halving


@pytest.mark.parametrize("leaders", [1, 2, 3, 5, 17, 1000])
def test_no_budget_is_exceeded_and_every_candidate_is_ranked(leaders):
    for budget in (*range(1, 70), 400, 5000):
        count = min(leaders, field_for(budget))
        arms = successive_halving(count, budget, lambda indices: list(map(float, indices)))
        assert budget - count < sum(len(arm.scores) for arm in arms) <= budget
        assert [arm.index for arm in arms] == list(range(count))[::-1]


def test_the_closest_contest_gets_the_most_repeats_and_the_error_is_calibrated():
    rng, wins, covered = random.Random(0), 0, 0
    for _ in range(200):
        arms = successive_halving(64, 400, lambda indices: [(index == 40) * 3 + rng.gauss(0, 1) for index in indices])
        assert len(arms[0].scores) > 50 and len(arms[-1].scores) == 1 and arms[-1].standard_error is None
        wins += arms[0].index == 40
        covered += abs(arms[0].mean - 3) < 2 * arms[0].standard_error
    assert wins >= 195 and 180 <= covered < 200


def test_a_candidate_that_only_fails_comes_last():
    arms = successive_halving(4, 16, lambda indices: [None if index == 0 else -5.0 for index in indices])
    assert (arms[-1].index, arms[-1].scores, arms[-1].failures) == (0, [], 2)


def test_a_candidate_that_is_seldom_feasible_does_not_win_by_its_few_scores():
    seldom = iter([9.0])
    arms = successive_halving(2, 20, lambda indices: [1.0 if index else next(seldom, None) for index in indices])
    assert [arm.index for arm in arms] == [1, 0]
