"""A noisy `minimize` whose function shifts in a way that only its scores show."""

import functools
import mmap
import random
import time
import warnings
from contextlib import suppress
from random import SystemRandom

import pytest

import evoring
from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.draws import is_a_draw

NOISY = {"noisy": True, "version": "1", "workers": 2}


def test_a_small_change_to_a_noisy_later_objective_is_seen():
    options = {"objectives": ["a", "b"], "workers": 1, "version": "1", "dir": "a", "noisy": True}
    minimize(lambda x: (x, SystemRandom().gauss(100)), Float(0, 1), evaluations=4, **options)
    with suppress(InvalidInput):
        mixed = minimize(lambda x: (x, SystemRandom().gauss(1000)), Float(0, 1), evaluations=5, **options)
        assert mixed.history()["objectives.b"].min() > 500, "it has resumed"


def around(mean):
    return lambda x: SystemRandom().gauss(mean)


def test_a_resume_after_a_shift_begins_anew_unless_the_fitness_is_measured():
    first = minimize(around(100), Float(0, 1), evaluations=10, **NOISY)
    second = minimize(around(104), Float(0, 1), evaluations=20, **NOISY)
    assert second.dir != first.dir and evoring.load(first.dir).evaluations == 10
    with pytest.raises(InvalidInput, match=r'(has shifted|now gives) .* measured=\["fitness"\]'):
        minimize(around(104), Float(0, 1), evaluations=20, dir=first.dir, **NOISY)
    measured = minimize(around(104), Float(0, 1), evaluations=20, dir=first.dir, measured=["fitness"], **NOISY)
    assert measured.evaluations == 20


def test_a_shift_that_old_results_show_has_the_same_remedy():
    minimize(around(100), Float(0, 1), evaluations=10, dir="a", **NOISY)
    with pytest.raises(InvalidInput, match=r'now gives .* measured=\["fitness"\]'):
        minimize(around(200), Float(0, 1), evaluations=20, dir="a", **NOISY)
    assert minimize(around(200), Float(0, 1), evaluations=20, dir="a", measured=["fitness"], **NOISY).evaluations == 20


def test_a_shift_ends_the_call_and_its_last_results_stay_flagged_until_they_are_scored_again():
    shared = mmap.mmap(-1, 1)

    def loss(x):
        shared[0] |= x == 0.5 and shared[0] != 2
        return SystemRandom().gauss(-50 * (shared[0] == 1))

    points = [each / 64 for each in range(1, 41)]
    with pytest.raises(InvalidInput, match=r"changed during the search: .* flagged.* start_from"):
        minimize(loss, Float(0, 1), evaluations=40, points=points, dir="a", **NOISY)
    shared[0] = 2
    with pytest.warns(UserWarning, match="Scores had shifted"):
        resumed = minimize(loss, Float(0, 1), evaluations=50, points=points, dir="a", **NOISY)
    assert resumed.top[0].fitness < -25 < resumed.best.fitness
    with warnings.catch_warnings(action="error"):
        assert minimize(loss, Float(0, 1), evaluations=50, start_from="a", dir="b", **NOISY).top[0].fitness > -25


def test_a_search_resumes_once_its_function_is_restored_though_nearly_all_its_results_are_of_the_shift():
    shared = mmap.mmap(-1, 1)

    def loss(x):
        shared[0] |= x == 6 / 128 and shared[0] != 2
        return SystemRandom().gauss(-50 * (shared[0] == 1))

    options = {"points": [each / 128 for each in range(1, 101)], "dir": "a", **NOISY}
    with pytest.raises(InvalidInput, match="flagged"):
        minimize(loss, Float(0, 1), evaluations=100, **options)
    shared[0] = 2
    with pytest.warns(UserWarning, match="Scores had shifted"):
        assert minimize(loss, Float(0, 1), evaluations=110, **options).evaluations == 110


@pytest.mark.filterwarnings("ignore:no leader of this noisy search")
def test_a_function_that_caches_its_scores_is_not_held():
    cached = functools.cache(lambda x: random.random())

    def loss(x):
        return cached(x) if is_a_draw() else random.random()

    assert minimize(loss, Float(0, 1), evaluations=20, reevaluations=0, **NOISY).evaluations == 20


def test_a_generator_that_each_evaluator_seeds_alike_is_refused():
    generator = functools.cache(lambda: random.Random(1))
    with pytest.raises(evoring.EvoringError, match=r"same sequence of noise.*trial\(\).seed"):
        minimize(lambda x: x + generator().random(), Float(0, 1), evaluations=10, **NOISY)


def test_a_search_for_a_low_peak_of_memory_resumes_if_that_is_measured():
    options = {"objectives": ["loss", "peak"], "measured": ["peak"], "workers": 1, "version": "1", "dir": "a"}
    minimize(lambda size: (size, max(size, 500)), evoring.Int(1, 99), evaluations=4, **options)
    assert minimize(lambda size: (size, max(size, 100)), evoring.Int(1, 99), evaluations=8, **options).evaluations == 8


def slowly_shifting(has_shifted):
    """Too slow for a whole baseline before the first results, as any function is on a crowded machine."""
    shared = mmap.mmap(-1, 1)

    def loss(x):
        time.sleep(0.11 * (not shared[0]))
        score = SystemRandom().gauss(-50 * shared[0])
        shared[0] |= has_shifted(x)
        return score

    return loss


SHORT = {**NOISY, "workers": 1, "evaluations": 6, "points": [each / 8 for each in range(1, 7)]}


def test_a_shift_ends_a_call_that_is_too_short_for_a_baseline():
    with pytest.raises(InvalidInput, match=r"changed during the search: .* flagged"):
        minimize(slowly_shifting(lambda x: x == 4 / 8), Float(0, 1), reevaluations=0, **SHORT)


def test_a_shift_during_the_repeats_after_such_a_call_ends_it(tmp_path):
    def is_repeated(x):
        with (tmp_path / f"seen-{x}").open("a") as file:
            return x > 1 / 8 and not is_a_draw() and file.write("x") and file.tell() > 1

    with pytest.raises(InvalidInput, match=r"no repeat counts.*has shifted"):
        minimize(slowly_shifting(is_repeated), Float(0, 1), reevaluations=12, **SHORT)


def test_no_result_is_older_than_the_first_draws():
    """The first evaluation of the second point reads before the shift, and ends after the first point's draws."""
    shared = mmap.mmap(-1, 3)

    def loss(x):
        score = SystemRandom().gauss(-50 * shared[0])
        if x == 2 / 8 and not shared[0]:
            shared[0] = 1
            while not shared[1]:
                time.sleep(0.01)
        while not shared[0]:
            time.sleep(0.01)
        shared[1] |= x == 3 / 8
        return score

    with pytest.warns(UserWarning, match="no leader"):
        top = minimize(loss, Float(0, 1), reevaluations=0, **SHORT | {"workers": 2}).top
    assert len(top) == 6 and top[-1].fitness < -25


def test_a_call_says_that_its_last_results_could_not_be_tested(capfd):
    shared = mmap.mmap(-1, 1)

    def loss(x):
        shared[0] |= x == 4 / 8
        if shared[0] and is_a_draw():
            raise evoring.Infeasible
        return SystemRandom().random()

    with pytest.warns(UserWarning, match="no leader"):
        minimize(around(0), Float(0, 1), reevaluations=0, dir="sound", **SHORT)
        assert "no test for a shift" not in capfd.readouterr().err
        minimize(loss, Float(0, 1), reevaluations=0, **SHORT)
    assert "no test for a shift could follow" in capfd.readouterr().err
