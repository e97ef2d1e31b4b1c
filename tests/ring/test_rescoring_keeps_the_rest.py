"""A `rescore` may give only a score."""

import json
from types import SimpleNamespace

import pytest

from evoring import Result
from evoring.evaluate.seeding import rescored
from evoring.model.candidate import Candidate
from tests.ring.fixtures.large_weights import PROBLEM, exported, search_in
from tests.ring.harness import evoring

ONLY_A_SCORE = """
import msgspec
Hill.rescore = lambda self, candidate: evoring.Result(candidate.structure["x"])
plain = Hill.result
Hill.result = lambda self, x, weights: msgspec.structs.replace(plain(self, x, weights), metrics={"epochs": 3})
"""


@pytest.mark.parametrize("is_a_fork", [True, False], ids=["fork", "seeds"])
def test_weights_files_and_metrics_outlast_it(tmp_path, is_a_fork):
    search = search_in(tmp_path / "project", "evaluations = 16")
    (search.parent / "hill.py").write_text(PROBLEM + ONLY_A_SCORE)
    evoring("run", search, "--peers", 1, "--dir", first := tmp_path / "first")
    best = exported(seeds := tmp_path / "of-first", "--dir", first)
    worse = PROBLEM.replace("10**5, 0", "10**8, -(10**7)").replace("randrange(10**6)", "randrange(-99, 0)")
    (search.parent / "hill.py").write_text(worse + ONLY_A_SCORE)
    if not is_a_fork:
        text = search.read_text().replace("[problem]\n", f'[problem]\nseed_from = "{seeds}"\n')
        search.write_text(text.replace("population = 4", "population = 8"))
    evoring("run", search, *["--from", first] * is_a_fork, "--peers", 1, "--dir", tmp_path / "next")
    assert exported(tmp_path / "of-next", "--dir", tmp_path / "next") == best
    entries = json.loads((tmp_path / "of-next/export.json").read_text())["candidates"]
    assert [each["metrics"] for each in entries] == [{"epochs": 3}] * 6


AFRESH = Result(5)


@pytest.mark.parametrize(
    ("violation", "given", "kept"),
    [
        (0, Result(1), Result(1, b"old", {"epochs": 3})),
        (2, Result(1, violation=0.0), Result(1, b"old", {"epochs": 3})),
        (2, Result(1, files="new", metrics={"loss": 1}), Result(1, files="new", metrics={"loss": 1})),
        (2, Result(1), AFRESH),
    ],
)
def test_only_what_it_leaves_out_is_kept_and_a_violation_is_never_guessed(violation, given, kept):
    problem = SimpleNamespace(rescore=lambda _: given, evaluate=lambda *_: AFRESH)
    assert rescored(problem, Candidate("", 0, 9.0, b"old", {"epochs": 3}, violation=violation), []) == kept


def test_what_it_does_to_the_structure_does_not_reach_the_fresh_evaluation():
    def doubled(structure, _=()):
        structure["sizes"][0] *= 2
        return Result(structure["sizes"][0])

    problem = SimpleNamespace(rescore=lambda old: doubled(old.structure), evaluate=doubled)
    assert rescored(problem, Candidate("", {"sizes": [1]}, 9.0, b"old", {}, violation=2), []) == Result(2)
