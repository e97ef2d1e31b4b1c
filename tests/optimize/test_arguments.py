"""No part of a call is ignored, and no search is abandoned."""

import shutil
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

import evoring
from evoring import Choice, Float, Int
from evoring.model.errors import InvalidInput
from evoring.optimize.spaces.encoding import Encoding, types_in
from evoring.results.fork import given


def search(function, space, **options):
    return evoring.minimize(function, space, **{"evaluations": 4, "workers": 1, "progress": False} | options)


def ids(found):
    return {each.id for each in found.top}


@pytest.mark.parametrize(("old", "new"), [([1], [1.0]), ([(1,)], [[1]]), ([2], [2, ()]), ([2, {}], [2])])
def test_the_types_of_a_space_tell_what_its_description_does_not(old, new):
    old, new = Encoding(Choice(old)), Encoding(Choice(new))
    assert old.description == new.description and dict(types_in(old.outline())) != dict(types_in(new.outline()))


def test_an_option_of_another_type_keeps_no_score():
    def loss(p):
        return evoring.Result(p[1], metrics={"type": type(p[0]).__name__})

    first = search(loss, [Choice([1, "a"]), Float(0, 1)], points=[[1, 0.5], ["a", 0.5]])
    space = [Choice([1.0, "a"]), Float(0, 1)]
    for later in search(loss, space), search(loss, space, start_from=first.dir, dir="next"):
        assert later.dir != first.dir and "int" not in [each.metrics["type"] for each in later.top]
    assert ["a", 0.5] in [each.structure for each in later.top]


def test_a_point_gives_a_number_with_a_step_its_type():
    assert repr(Encoding([Float(0.1, 1, step=0.1), Int(10, 50, step=10)]).structure([1, 20.0])) == "[1.0, 20]"


def test_a_larger_budget_goes_on_with_the_search_that_has_the_points():
    plain, second = search(abs, Float(0, 1)), search(abs, Float(0, 1), points=[0.5])
    assert ids(second) < ids(search(abs, Float(0, 1), points=[0.5], evaluations=6))
    shutil.rmtree(plain.dir)
    assert search(abs, Float(0, 1), points=[0.5], evaluations=6).dir == second.dir


def test_points_are_tried_though_other_rules_that_are_met_would_swallow_them():
    search(abs, Float(0, 1), target_fitness=2, evaluations=1000)
    assert search(abs, Float(0, 1), target_fitness=2, evaluations=2000, points=[0.0]).best.fitness == 0


def test_a_peer_that_has_joined_again_under_another_id_takes_every_point(monkeypatch):
    intake = Mock(peer=4, progress={}, earlier_progress={("old", (0, b""))}, **{"run.peers": 1})
    monkeypatch.setattr(given, "Intake", lambda node: intake)
    monkeypatch.setattr(given, "dataclasses", Mock(replace=lambda ports, on_evolving: on_evolving(None)))
    batch = given.Batch([given.Given(at) for at in range(8)])
    given.taking({"old": batch, "new": batch}, Path("peer-0"))(None)
    intake.reserve.assert_called_once_with(8)


def test_defaults_for_one_option_keep_the_results_of_the_others():
    one, other = {"a": Float(0, 1)}, {"b": Float(0, 1)}
    first = search(bool_of, {"m": Choice([one, other])}, points=[{"m": {"a": 0.5}}, {"m": {"b": 0.5}}])
    space = {"m": Choice([one, other | {"c": Float(0, 1)}])}
    assert len(search(bool_of, space, start_from=first.dir, defaults={"m": {"c": 0}}).top) == 8
    with pytest.raises(InvalidInput, match="defaults has the key 'd'"):
        search(bool_of, space, start_from=first.dir, defaults={"m": {"d": 0}})


def bool_of(value):
    return float(bool(value))


def test_defaults_excuse_nothing_if_no_parameter_is_new(capfd):
    first = search(lambda p: p["x"], {"x": Float(0, 1)})
    search(lambda p: p["x"] + (p["x"] > 2), {"x": Float(0, 1)}, start_from=first.dir, defaults={"x": 0})
    said = capfd.readouterr().err
    assert "`defaults` has no effect" in said and "do not hold, as function changed" in said


def test_what_the_earlier_search_has_gained_is_taken_in():
    search(abs, Float(0, 1), dir="first")
    search(abs, Float(0, 2), start_from="first")
    first = search(abs, Float(0, 1), dir="first", evaluations=6)
    assert ids(first) < ids(search(abs, Float(0, 2), start_from="first", evaluations=5))


def test_an_objective_may_be_an_array_of_no_dimensions():
    assert not search(lambda x: (np.array(x), -x), Float(0, 1), objectives=["a", "b"]).failures


def test_the_error_for_nothing_feasible_has_its_documented_name():
    with pytest.raises(evoring.NotFound):
        search(lambda x: evoring.Result(x, violation=1), Float(0, 1))
