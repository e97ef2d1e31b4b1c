"""Options and numbers come back as they went in, or are refused."""

import json

import numpy as np
import pytest

from evoring import Result
from evoring.evaluate.problem import evaluate
from evoring.model.candidate import Origin
from evoring.model.errors import InvalidInput
from evoring.model.export import read_manifest
from evoring.model.files import load_search
from tests.results.fixtures.export import hill, hill_ring, table
from tests.ring.harness import ask, evoring

ECHO = """
from evoring import Result
class Echo:
    def __init__(self, **options):
        self.options = options
        with open("calls", "a") as calls:
            print(options, file=calls)
    def random(self, rng):
        return rng.getrandbits(62) + 2**62
    def breed(self, parents, rng):
        return self.random(rng)
    def evaluate(self, structure, parents):
        return Result(structure % 1000, metrics={"seed": structure})
"""
SEARCH = """
[problem]
outputs = ["calls"]
factory = "echo:Echo"
[problem.options]
cap = inf
more = {limits = [-inf, nan, -0.0, 1.0, 1], word = "inf"}
when = 2024-03-05T10:00:00+02:00
[stop]
evaluations = 5
"""
OPTIONS = (
    "{'cap': inf, 'more': {'limits': [-inf, nan, -0.0, 1.0, 1], 'word': 'inf'}, 'when': '2024-03-05T10:00:00+02:00'}"
)


def test_options_and_a_large_metric_are_the_same_from_the_search_file_to_the_export(tmp_path):
    (tmp_path / "echo.py").write_text(ECHO)
    (tmp_path / "search.toml").write_text(SEARCH)
    evoring("run", "search.toml", "--peers", 1, "--dir", "ring", cwd=tmp_path)
    printed = ask("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out")
    calls, manifest = (tmp_path / "calls").read_text().splitlines(), read_manifest(tmp_path / "out")
    assert len(calls) >= 3 and {repr(sorted(line)) for line in calls} == {repr(sorted(OPTIONS))}  # in any order
    assert sorted(repr(manifest.problem.options)) == sorted(OPTIONS)
    assert printed["problem"]["options"]["cap"] == "inf"
    best = manifest.candidates[0]
    assert best.metrics == printed["candidates"][0]["metrics"] == {"seed": best.structure}
    assert table(tmp_path / "out" / "archive.csv")[0]["metrics.seed"] == str(best.structure)
    evoring("history", "--dir", "ring", "--out", "history.csv", cwd=tmp_path)
    rows = table(tmp_path / "history.csv")
    assert rows and all(json.loads(row["metrics"]) == {"seed": int(row["structure"])} for row in rows)


def test_an_option_of_over_64_bits_is_refused(tmp_path):
    (tmp_path / "search.toml").write_text(f"[problem.options]\nseeds = [{2**64}]\n")
    with pytest.raises(InvalidInput, match=r"problem\.options\.seeds has an integer of over 64 bits"):
        load_search(tmp_path / "search.toml")


def evaluated(fitness=0.0, **metrics):
    class Fixed:
        def evaluate(self, structure, parents):
            return Result(fitness, metrics=metrics)

    return evaluate(Fixed(), bytes(16), b"0", (), Origin(0, 0.0, "")).candidate()


@pytest.mark.parametrize(
    ("given", "kept"),
    [
        (3, 3.0),
        (2**53 + 1, 2**53 + 1),
        (np.int64(1 - 2**63), 1 - 2**63),
        (np.array(2**64 - 1, np.uint64), 2**64 - 1),
        (2**128 + 1, str(2**128 + 1)),
        (10**400, str(10**400)),
    ],
)
def test_an_integer_metric_keeps_its_digits(given, kept):
    assert repr(evaluated(seed=given).metrics["seed"]) == repr(kept)


@pytest.mark.parametrize("fitness", [2**53 + 1, np.int64(-(10**18) - 1), 10**30 + 1])
def test_an_integer_fitness_that_would_be_rounded_is_refused(fitness):
    with pytest.raises(InvalidInput, match="would round the integer"):
        evaluated(fitness)


@pytest.mark.parametrize("fitness", [2**53, 2**70, 10**30, -7])
def test_other_integers_are_a_fitness(fitness):
    assert evaluated(fitness).fitness == float(fitness)


@pytest.mark.parametrize(("archived", "is_said"), [(-0.75e-9 / 400, True), (-0.75002e-9, True), (-0.750001e-9, False)])
def test_a_small_fitness_must_repeat_as_closely_as_a_large_one(tmp_path, archived, is_said):
    hill_ring(tmp_path, [[hill(1, archived)]], "options = {sign = 1e-9, sleep_s = 0}")
    assert ("now scores" in evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out").stderr) == is_said
