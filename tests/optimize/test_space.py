"""Spaces, the operators on them, and the fingerprint of a function."""

import json
import math
import subprocess
import sys
from collections import Counter, namedtuple
from http import HTTPStatus
from pathlib import Path
from random import Random

import numpy as np
import pytest

import evoring
from evoring import Choice, Float, FunctionProblem, Int, List
from evoring.model.candidate import structure_id
from evoring.model.errors import InvalidInput
from evoring.optimize.resuming.labels import Labels
from evoring.optimize.spaces.encoding import Encoding, space_of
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
        (lambda: Int(32, 512, 32), "write step=32"),
        (lambda: Float(0, 1, 0.25), "write step=0.25"),
        (lambda: Int(1, 9, step=0), "step must"),
        (lambda: Int(1, 9, step=0.5), "step must"),
        (lambda: Float(1, 9, log=True, step=2), "not both"),
        (lambda: Choice({"a": 1}), "list"),
        (lambda: {1: Int(0, 1), "1": Int(0, 1)}, "written alike"),
        (lambda: [Float(0, 1), *["x" * 1000] * 70], "70,.* bytes; the limit is 65,536"),
        (lambda: {"x": (0, 1)}, "nothing to search"),
    ],
)
def test_a_wrong_space_is_refused(make, complaint):
    with pytest.raises(evoring.EvoringError, match=complaint):
        FunctionProblem(len, make())


@pytest.mark.parametrize(
    ("space", "values"),
    [
        (Int(32, 130, step=32), [32, 64, 96, 128]),
        (Int(np.int64(-4), 4, step=np.int64(4)), [-4, 0, 4]),
        (Float(0.1, 0.4, step=0.1), [0.1, 0.2, 0.3, 0.4]),
        (Float(0, 1, step=1 / 3), [0.0, 1 / 3, 2 / 3, 0.9999999999999999]),
    ],
)
def test_a_step_gives_its_multiples_and_no_others(space, values):
    problem, rng = FunctionProblem(float, space), Random(0)
    assert repr(sorted({problem.random(rng) for _ in range(200)})) == repr(values)
    assert [problem.evaluate(each, []).fitness for each in values] == values
    with pytest.raises(InvalidInput, match="must be in"):
        problem.evaluate((values[0] + values[1]) / 2, [])


Span = namedtuple("Span", "low high")
LITERALS = [1, 1.0, True, "1", "1.0", None, (1, 2), [1, 2], (1.0, 2), (), {1: "a"}, {"1": "a"}, math.inf, b"x", {2}, 1j]
NUMPY = [np.int64(1), np.float32(0.1), np.float64(1), np.str_("a"), np.True_, np.arange(3), np.eye(2)]
OBJECTS = [len, max, lambda: 1, lambda: 2, float, Path("a"), "a", Span(1, 2), HTTPStatus.OK, 200, object(), object()]


@pytest.mark.parametrize("options", [LITERALS + NUMPY, OBJECTS + LITERALS, np.arange(3), range(3), {"a", "b"}])
def test_every_option_comes_out_as_it_went_in(options):
    encoding, listed = Encoding({7: Choice(options)}), Choice(options).options
    structures = [json.loads(json.dumps(encoding.decode([(at + 0.5) / len(listed)]))) for at in range(len(listed))]
    assert len(set(map(structure_id, structures))) == len(listed)
    assert [repr(encoding.value(each)) for each in structures] == [repr({7: each}) for each in listed]
    stored = Encoding(space_of(json.loads(json.dumps(encoding.outline()))))
    for structure, option in zip(structures, listed, strict=True):
        assert stored.encode(structure) == encoding.encode(structure)
        assert any(option is each for each in OBJECTS) or repr(stored.value(structure)) == repr({7: option})


def test_the_most_named_floats_fit_in_a_structure():
    space = {f"a_long_name_for_parameter_{at}": Float(-1e-100 * (at + 1), 0) for at in range(2500)}
    encoding = Encoding(space)
    structure = encoding.decode([1 / 3] * 2500)
    assert structure_id(structure)
    assert encoding.value(structure) == {name: pytest.approx(each.low * 2 / 3, 1e-9, 0) for name, each in space.items()}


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
    return Labels(module["loss"]).own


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


@pytest.mark.parametrize("array", [np.arange(6.0), np.eye(2, 3, 1).T, np.arange(6)[::2], np.array(1j), np.array(["a"])])
def test_an_array_hashed_in_place_has_the_hash_that_stored_runs_hold(array, monkeypatch):
    def loss():
        return array

    in_place = Labels(loss).own
    monkeypatch.setattr("evoring.optimize.resuming.digests._of_array", lambda _: [])
    assert Labels(loss).own == in_place


def test_the_fingerprint_is_the_same_in_another_process():
    program = f"{SOURCE}\nfrom evoring.optimize.resuming.labels import *\nprint(Labels(loss).own)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True).strip() == str(fingerprint_of(SOURCE))


def test_importing_evoring_loads_nothing_heavy():
    program = "import sys, evoring; evoring.Float(0, 1); print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "evoring" in loaded
    assert not {"numpy", "pandas", "cloudpickle", "aiohttp", "ssl", "rich"} & set(loaded)
