"""Spaces, the operators on them, and the fingerprint of a function."""

import math
import subprocess
import sys
from collections import Counter
from random import Random

import numpy as np
import pytest

import evoring
from evoring import Choice, Float, FunctionProblem, Int, List
from evoring.model.errors import InvalidInput
from evoring.optimize.fingerprint import fingerprint
from studies.optimize.operators import search

NESTED = {
    "rate": Float(1e-5, 1, log=True),
    "fixed": (Float(2, 2), "text", None),
    "flag": Choice([True, False, 1, None]),
    "model": Choice([{"kind": "tree", "depth": Int(1, 1000, log=True)}, {"kind": "net", "drop": Float(0, 1)}]),
    "layers": List({"units": Int(-3, 3), "taps": List(Choice(["a", "b"]), 0, 2)}, 0, 4),
}


def nested_loss(p):
    layers = abs(len(p["layers"]) - 3) + sum(abs(each["units"] - 2) for each in p["layers"]) / 10
    return (math.log10(p["rate"]) + 3) ** 2 + p["model"].get("drop", 1) + (p["flag"] is not None) + layers


@pytest.mark.parametrize("sign", [1, -1])
def test_a_nested_space_is_searched_in_either_direction(sign):
    best = search(FunctionProblem(lambda p: sign * nested_loss(p), NESTED), 1200, seed=0, sign=-sign)
    assert sign * best.fitness < 1e-3
    assert best.structure["fixed"] == [2.0, "text", None]
    assert [each["units"] for each in best.structure["layers"]] == [2, 2, 2]


def test_steps_shrink_and_follow_a_narrow_valley():
    problem = FunctionProblem(lambda x: 1e4 * (x[0] - x[1]) ** 2 + (x[0] + x[1] - 1) ** 2, [Float(-100, 100)] * 2)
    assert search(problem, 600, seed=0).fitness < 1e-12


@pytest.mark.parametrize("function", [lambda p: 0, lambda p: p[0] * 1e308, lambda p: Random(p[0]).random()])
@pytest.mark.parametrize("parents", [2, 98])
def test_flat_huge_and_patternless_functions_breed_within_the_space(function, parents):
    with np.errstate(all="raise", under="ignore"):
        best = search(FunctionProblem(function, [Float(-1, 1), Int(0, 0)]), 300, seed=0, parents=parents)
    assert -1 <= best.structure[0] <= 1


def test_random_values_are_even_on_their_scale():
    problem, rng = FunctionProblem(len, [Int(1, 3), Float(1e-4, 1, log=True), List(0, 0, 2)]), Random(0)
    drawn = [problem.random(rng) for _ in range(3000)]
    for counts in (Counter(each[0] for each in drawn), Counter(len(each[2]) for each in drawn)):
        assert len(counts) == 3 and min(counts.values()) > 900
    assert 1400 < sum(each[1] < 1e-2 for each in drawn) < 1600


@pytest.mark.parametrize(
    ("make", "complaint"),
    [
        (lambda: Float(1, 0), "low is above high"),
        (lambda: Float(0, 1, log=True), "above zero"),
        (lambda: Float(0, math.inf), "finite"),
        (lambda: Float("0", 1), "finite"),
        (lambda: Int(0, 1.5), "integers"),
        (lambda: Choice([]), "at least one"),
        (lambda: Choice("abc"), "list"),
        (lambda: List(Int(0, 1), 2, 1), "min_length <= max_length"),
        (lambda: List(Int(0, 1), 0, 10**9), "2,500"),
        (lambda: {"f": Choice([len, max])}, r"space\.f\.options\[0\].*Use a name"),
        (lambda: {"x": (0, 1)}, "nothing to search"),
    ],
)
def test_a_wrong_space_is_refused(make, complaint):
    with pytest.raises(evoring.EvoringError, match=complaint):
        FunctionProblem(len, make())


@pytest.mark.parametrize("change", [{"rate": 2}, {"rate": "1"}, {"flag": 0}, {"layers": [{}]}, {"other": 1}])
def test_a_submitted_structure_must_be_in_the_space(change):
    problem = FunctionProblem(nested_loss, NESTED)
    with pytest.raises(InvalidInput, match="must be"):
        problem.evaluate(problem.random(Random(0)) | {"fixed": [2, "text", None]} | change, [])


SOURCE = """
import numpy, pandas, sklearn.svm, threading
data, table, words = numpy.arange(5), pandas.DataFrame({"a": [1.0], "b": ["x"]}), {"a", "b", "c", "d"}
model, lock, unused = sklearn.svm.SVC(C=2), threading.Lock(), 1
class Scale:
    factor = 3
    def of(self, x):
        return x * self.factor
def helper(x):
    return helper(x - 1) if x in {"p", "q", "r"} else Scale().of(x) + 10
def loss(p, offset=7):
    return [helper(p) - offset for _ in (data, table, words, model, lock)]
"""


def fingerprint_of(source):
    module = {"__name__": "__main__"}
    exec(source, module)
    return fingerprint(module["loss"])


@pytest.mark.parametrize(
    ("old", "new", "changed"),
    [
        ("def helper", "# A comment\n\ndef helper", []),
        ("Lock(), 1", "Lock(), 2", []),
        ("- offset", "+ offset", ["function"]),
        ("offset=7", "offset=8", ["function"]),
        ("+ 10", "+ 11", ["function's helper"]),
        ("factor = 3", "factor = 4", ["function's helper"]),
        ("arange(5)", "arange(1, 6)", ["function's data"]),
        ("[1.0]", "[2.0]", ["function's table"]),
        ("C=2", "C=3", ["function's model"]),
    ],
)
def test_the_fingerprint_names_what_changed(old, new, changed):
    before, after = fingerprint_of(SOURCE), fingerprint_of(SOURCE.replace(old, new))
    assert [name for name in before if before[name] != after[name]] == changed


def test_the_fingerprint_is_the_same_in_another_process():
    program = f"{SOURCE}\nfrom evoring.optimize.fingerprint import fingerprint\nprint(fingerprint(loss))"
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == str(fingerprint_of(SOURCE))


def test_importing_evoring_loads_nothing_heavy():
    program = "import sys, evoring; evoring.Float(0, 1); print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "evoring" in loaded
    assert not {"numpy", "pandas", "cloudpickle", "aiohttp", "ssl", "rich"} & set(loaded)
