"""What a worker makes of a result's objectives, violation and niche."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from evoring.evaluate.problem import evaluate
from evoring.model.candidate import Origin, Result
from evoring.model.errors import InvalidInput
from evoring.model.files import load_search
from evoring.model.record import Traits
from evoring.model.search import ProblemSettings

PLAIN = ProblemSettings()
BOTH = ProblemSettings(objectives={"error": "minimize", "size": "minimize"}, niches=(3, 4))


def record_of(result, settings):
    return evaluate(SimpleNamespace(evaluate=lambda *_: result), bytes(16), b"0", (), Origin(0, 0, ""), settings)


@pytest.mark.parametrize("kind", [tuple, list, np.array, np.float32, lambda each: list(np.int64(each))])
def test_any_sequence_of_numbers_will_do(kind):
    record = record_of(Result(kind([1, 2]), violation=np.float32(0.5), niche=kind([2, 3])), BOTH)
    assert (record.fitness, record.traits) == (1.0, Traits((1.0, 2.0), (2, 3), 0.5))


def test_a_feasible_result_of_one_objective_is_a_plain_one():
    assert record_of(Result(1.0, violation=0), PLAIN) == record_of(Result(1.0), PLAIN)


@pytest.mark.parametrize(
    ("result", "settings", "cause"),
    [
        (Result(1.0, niche=(0, 0)), BOTH, r"one number for each objective \(error, size\)"),
        (Result((1, 2, 3), niche=(0, 0)), BOTH, "one number for each objective"),
        (Result((1, math.nan), niche=(0, 0)), BOTH, "'size' must be a finite number"),
        (Result((1, "2"), niche=(0, 0)), BOTH, "'size' must be a number"),
        (Result((1, 2)), BOTH, "one index for each side"),
        (Result((1, 2), niche=(3, 0)), BOTH, "outside the grid"),
        (Result((1, 2), niche=(0, -1)), BOTH, "outside the grid"),
        (Result((1, 2), niche=(0, 0.5)), BOTH, "whole numbers"),
        (Result((1, 2)), PLAIN, "name them in `objectives`"),
        (Result(1.0, niche=(0,)), PLAIN, "has no `niches`"),
        (Result(1.0, violation=-1), PLAIN, "not negative"),
        (Result(1.0, violation=math.nan), PLAIN, "must be finite"),
    ],
)
def test_a_wrong_figure_fails_with_its_cause(result, settings, cause):
    with pytest.raises(InvalidInput, match=cause):
        record_of(result, settings)


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ('direction = "maximize"\nobjectives = {a = "minimize", b = "maximize"}', "contradicts"),
        ("niches = [1000, 101]", "101,000 cells"),
        ("niches = [0]", "problem.niches"),
    ],
)
def test_a_wrong_search_file_is_refused(tmp_path, lines, cause):
    (path := tmp_path / "search.toml").write_text(f"[problem]\n{lines}")
    with pytest.raises(InvalidInput, match=cause):
        load_search(path)
