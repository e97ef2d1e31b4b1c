"""A constraint on something that is measured, such as a time, is broken in some evaluations and not in others."""

import itertools

import pytest

import evoring
from evoring import Float, Int, Result
from evoring.model.errors import InvalidInput, NotFound

OPTIONS = {"workers": 1, "version": "1", "dir": "a"}


def exceeding(by):
    """Like a measured excess, it is another in each call, unless it is 0."""
    calls = itertools.count(1000, 2)
    return lambda x: Result(1, violation=by * next(calls))


@pytest.mark.parametrize("noisy", [False, True])
def test_a_search_resumes_on_a_machine_that_is_fast_enough_for_the_limit(noisy):
    with pytest.raises(NotFound):
        evoring.minimize(exceeding(1), Float(0, 1), evaluations=4, noisy=noisy, **OPTIONS)
    assert evoring.minimize(exceeding(0), Float(0, 1), evaluations=8, noisy=noisy, **OPTIONS).evaluations == 8


def test_a_search_resumes_on_a_machine_that_is_too_slow_for_it_but_not_under_a_tighter_exact_limit():
    first = evoring.minimize(exceeding(0), Float(0, 1), evaluations=4, **OPTIONS)
    assert evoring.minimize(exceeding(1), Float(0, 1), evaluations=4, **OPTIONS).best == first.best
    with pytest.raises(InvalidInput, match="another violation"):
        evoring.minimize(lambda x: Result(1, violation=1), Float(0, 1), evaluations=4, **OPTIONS)


def test_a_repeat_with_a_violation_is_in_no_mean(tmp_path_factory):
    marks = tmp_path_factory.mktemp("marks")

    def loss(n):
        try:
            (marks / str(n)).mkdir(exist_ok=n > 0)
        except FileExistsError:
            return Result(-100, violation=1)
        return n

    search = evoring.minimize(loss, Int(0, 3), evaluations=4, points=[1, 0, 2, 3], noisy=True, **OPTIONS)
    assert search.top[0].structure == 0 and (search.best.structure, search.best.fitness) == (1, 1)
