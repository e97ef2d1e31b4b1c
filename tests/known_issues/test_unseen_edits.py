"""Edits of a function that change only a few scores, and that `minimize` does not see."""

import os
import warnings
from contextlib import suppress

from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from evoring.optimize.fingerprint import Fingerprint
from tests.known_issues.test_unseen_files import gains, pytestmark  # noqa: F401
from tests.known_issues.verdict import demand, known


@known("what a program sets inside a library is in no hash")
def test_a_new_filter_of_warnings_is_at_least_a_doubt():
    def prints(action):
        with warnings.catch_warnings(action=action):
            return Fingerprint(lambda x: x == 7 and warnings.warn("no convergence", stacklevel=1), {}).prints

    demand(any(prints("error").since(prints("ignore"))), "it is taken for the same")


@known("a new parameter excuses the code that names it, and noisy or slow scores cannot all be checked")
def test_defaults_excuse_no_second_edit_of_a_noisy_function():
    options, space = {"noisy": True, "reevaluations": 1, "workers": 1}, {"x": Float(0, 1)}
    first = minimize(lambda p: 5 if p["x"] == 0.75 else p["x"], space, evaluations=9, points=[{"x": 0.75}], **options)
    options |= {"start_from": first.dir, "defaults": {"y": 0}, "evaluations": 1}
    second = minimize(lambda p: p["x"] + p["y"], space | {"y": Float(0, 1)}, **options)
    demand(second.top[-1].fitness != 5, second.top[-1])


@known("only the variables that the code names are compared in a copy of the environment")
def test_a_variable_with_a_computed_name_is_compared_in_a_copy_of_the_environment(monkeypatch):
    def gain(x):
        return int(os.environ.copy()[f"gain_{x >= 0}".upper()])

    monkeypatch.setenv("GAIN_TRUE", "1")
    assert gains(gain, 4) == {1}
    monkeypatch.setenv("GAIN_TRUE", "2")
    with suppress(InvalidInput):
        demand(gains(gain, 8) != {1, 2}, "the scores have mixed")
