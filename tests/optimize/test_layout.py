"""A result's large arrays are found by their names, wherever those now stand in the space."""

import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

import evoring
from evoring import Array, Choice, Float
from evoring.cli.init import new_run
from evoring.model import layout
from evoring.model.errors import InvalidInput
from evoring.model.files import load_search
from evoring.optimize.spaces.encoding import Encoding

QUICK = {"workers": 2, "progress": False}
SEARCH = """
[problem]
factory = "evoring:FunctionProblem"
options = {function = "net:loss", space = "net:space"}
"""
NET = """
from evoring import Array
space = {%s}
def loss(net):
    return float(sum(at * net[name].sum() for at, name in enumerate(sorted(net))))
"""


def reversed_keys(space):
    return {key: reversed_keys(space[key]) for key in reversed(space)} if isinstance(space, dict) else space


@pytest.mark.parametrize("size", [6, 600], ids=["small", "large"])
def test_a_space_in_another_order_has_the_same_axes_and_arrays(size):
    space = {"fc.bias": Array(size), "x": Float(0, 1), "fc": {"u": Array(size), "v": Array(3)}, "k": Choice([1, 2])}
    first = Encoding(space)
    later = Encoding(reversed_keys(space), layout.layout_of(first.description))
    point = np.linspace(0.1, 0.9, len(first.axes)).tolist()
    weights = np.arange(first.large.size, dtype="<f4").tobytes() if first.large else b""
    assert later.decode(point) == first.decode(point) and list(later.description) == list(first.description)
    value = later.value(later.decode(point), weights)
    np.testing.assert_equal(value, first.value(first.decode(point), weights))
    assert list(value) == list(reversed(space))


def test_a_fork_keeps_the_layout_and_refuses_arrays_that_trade_their_sizes():
    def run_of(fields, old=None):
        Path("net.py").write_text(NET % fields)
        shutil.rmtree("__pycache__", ignore_errors=True)
        return new_run(load_search(Path("search.toml")), 1, old, Path("search.toml"))

    Path("search.toml").write_text(SEARCH)
    old = run_of("'b': Array(700), 'a': Array(500)")
    assert list(run_of("'a': Array(500), 'b': Array(700)", old).identity) == list(old.identity)
    with pytest.raises(InvalidInput, match=r"space\.b has another shape"):
        run_of("'b': Array(500), 'a': Array(700)", old)
    assert "net" not in sys.modules


def noisy_loss(net):
    return true_loss(net) + 0.01 * np.random.default_rng(evoring.trial().seed).normal()


def true_loss(net):
    return float(((net["a"] - 1) ** 2).mean() + ((net["b"] + 1) ** 2).mean())


def test_a_noisy_search_of_large_arrays_resumes_in_any_order():
    space = {"b": Array(600, start=-1, scale=0.1), "a": Array(600, start=1, scale=0.1)}
    first = evoring.minimize(noisy_loss, space, noisy=True, evaluations=400, **QUICK)
    for each in (space, reversed_keys(space)):
        again = evoring.minimize(noisy_loss, each, noisy=True, evaluations=400, **QUICK)
        assert (again.dir, again.best.fitness) == (first.dir, first.best.fitness)
        np.testing.assert_equal(again.best.structure, first.best.structure)
    longer = evoring.minimize(noisy_loss, reversed_keys(space), noisy=True, evaluations=500, **QUICK)
    for search in (longer, evoring.load(first.dir)):
        assert search.dir == first.dir and search.evaluations == 500
        assert all(abs(each.fitness - true_loss(each.structure)) < 0.1 for each in (search.best, *search.top))
