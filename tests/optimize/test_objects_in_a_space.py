"""A space's objects reach the function as the space has them, and parameters inside them are searched or refused."""

import argparse
import decimal
import functools
import os
import threading
import zlib
from dataclasses import dataclass
from random import Random

import numpy as np
import pandas as pd
import pytest
from sklearn.linear_model import Ridge

import evoring
from evoring import Choice, Float, Int
from evoring.model.errors import InvalidInput
from evoring.optimize.problem import FunctionProblem
from evoring.optimize.resuming.starts import points_in
from evoring.optimize.spaces.encoding import Encoding, space_of


class Tree:
    def __init__(self, **settings):
        self.lock, self.rule = threading.Lock(), lambda: 1
        vars(self).update({"depth": 10, "seen": []} | settings)


@dataclass(frozen=True)
class Adam:
    rate: float
    decay: float = 0.5


@dataclass(frozen=True)
class Plain:
    rate: float
    decay: float = 0.5


def in_a_fork(question):
    if (child := os.fork()) == 0:
        status = 2
        try:
            status = int(question())
        finally:
            os._exit(status)
    return [False, True][os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])]


def is_spent_by(use, thing):
    """The use comes in the third evaluation, when the worker already trusts the object."""
    problem = FunctionProblem(lambda p: [p["n"] == 3 and use(p["it"]), 0.0][1], {"it": thing, "n": Int(1, 3)})
    structure = problem.random(Random(0))
    for n in (1, 2, 3):
        assert not problem.is_spent
        problem.evaluate(structure | {"n": n}, [])
    return problem.is_spent


CASES = {
    "attribute": (Tree, lambda it: it.depth, lambda it: setattr(it, "depth", 3)),
    "inner list": (Tree, lambda it: len(it.seen), lambda it: it.seen.append(1)),
    "set": (lambda: {1, 2}, sorted, lambda it: it.pop()),
    "estimator": (Ridge, lambda it: it.get_params(), lambda it: it.set_params(alpha=2)),
    "small array": (lambda: np.ones(5), np.sum, lambda it: it.put(2, 0)),
    "large array": (lambda: np.ones(10**6), np.sum, lambda it: it.put(512_345, 0)),
    "end of a large array": (lambda: np.ones(10**6), np.sum, lambda it: it.put(-1, 0)),
    "frame": (lambda: pd.DataFrame({"a": np.ones(10**5)}), len, lambda it: it.iloc.__setitem__((5000, 0), 2.0)),
}


@pytest.mark.parametrize("case", CASES)
def test_a_worker_is_spent_by_a_change_to_an_object_and_not_by_reading_it(case):
    make, read, change = CASES[case]
    inherited = make()
    assert not in_a_fork(lambda: is_spent_by(read, inherited))
    assert in_a_fork(lambda: is_spent_by(change, inherited))
    assert not is_spent_by(read, make())
    assert is_spent_by(change, make())


def test_a_large_array_that_the_worker_inherited_is_not_read(monkeypatch):
    data, sizes, crc32 = np.ones(10**6), [], zlib.crc32
    monkeypatch.setattr(zlib, "crc32", lambda data, *start: [sizes.append(len(data)), crc32(data, *start)][1])
    assert in_a_fork(lambda: not is_spent_by(np.sum, data) and 0 < sum(sizes) < data.nbytes / 10)


def test_parameters_in_dataclasses_and_namespaces_are_searched():
    rate = Float(0, 1)
    encoding = Encoding(argparse.Namespace(optimiser=Choice([Adam(rate), Plain(rate)]), dropout=Choice([True, False])))
    for point, kind, dropout in (([0.1, 0.25, 0.9, 0.1], Adam, True), ([0.9, 0.9, 0.25, 0.9], Plain, False)):
        value = encoding.value(structure := encoding.decode(point))
        assert value == argparse.Namespace(optimiser=kind(0.25), dropout=dropout)
        assert encoding.structure(value) == structure
        assert encoding.structure(Encoding(space_of(encoding.outline())).value(structure)) == structure


@pytest.mark.parametrize(
    "thing",
    [
        Tree(depth=Int(1, 9)),
        Ridge(alpha=Int(1, 9)),
        functools.partial(max, Int(1, 9)),
        {Int(1, 9)},
        np.array([Int(1, 9)]),
    ],
    ids=lambda thing: type(thing).__name__,
)
def test_a_parameter_in_any_other_object_is_refused_by_name(thing):
    with pytest.raises(InvalidInput, match=r"space\.model is a \w+ that holds Int\(low=1, high=9"):
        Encoding({"x": Float(0, 1), "model": thing})


def test_an_object_may_refer_to_the_space_that_holds_it():
    owner = Tree()
    owner.space = {"x": Float(0, 1), "owner": owner}
    assert Encoding(owner.space).value({"x": 0.5, "owner": ""})["owner"] is owner


def test_the_callers_decimal_context_does_not_change_steps():
    with decimal.localcontext(prec=3, traps=[decimal.Inexact, decimal.FloatOperation]):
        encoding = Encoding(Float(1000, 2234.5, step=0.5))
        assert [encoding.decode(encoding.encode(each)) for each in (1234.5, 2234.5)] == [1234.5, 2234.5]


def test_a_point_may_leave_parameters_out_but_not_misspell_them():
    kinds = Choice([{"kind": "a", "n": Int(1, 9)}, {"kind": "b", "m": Int(1, 9)}])
    encoding = Encoding({"rate": Float(0, 1), "model": kinds, "pair": [Float(0, 1)] * 2})
    points = [{"rate": 0.125}, {"model": {"kind": "b"}}, {"model": {"m": 4}}]
    first, second, third = points_in(encoding, points, None)
    assert (first["rate"], second["model"]["kind"], third["model"]) == (0.125, "b", {"kind": "b", "m": 4})
    assert points_in(encoding, points, None) == [first, second, third]
    for wrong, cause in (({"rat": 0.1}, "no key 'rat'"), ({"pair": [0.5]}, "list of 2"), ({"rate": 2}, "space.rate")):
        with pytest.raises(InvalidInput, match=cause):
            points_in(encoding, [wrong], None)


def test_an_object_whose_state_no_pickle_holds_reaches_each_evaluation_unchanged():
    space = (each for each in range(99)), evoring.Float(0, 1)
    found = evoring.minimize(lambda p: evoring.Result(p[1], metrics={"n": next(p[0])}), space, evaluations=4, workers=1)
    assert [each.metrics["n"] for each in found.top] == [0] * 4
