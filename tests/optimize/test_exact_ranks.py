"""A search starts from results that were too poor for the earlier one to keep their weights."""

import json
from pathlib import Path

from evoring import Float, Result, minimize
from evoring.model.candidate import WEIGHTS_NOT_KEPT
from tests.ring.harness import evoring


def train(x):
    return Result(x, bytes(300_000))


def test_every_exact_rank_of_top_has_its_weights():
    points, options = [0.9 + at / 10_000 for at in range(1, 61)], {"workers": 2, "progress": False}
    first = minimize(train, Float(0, 1), evaluations=1500, points=points, **options)
    second = minimize(train, Float(0.9, 1), evaluations=1, start_from=first.dir, **options)
    exact_to = json.loads(evoring("top", "--dir", second.dir, "--json", cwd=Path.cwd()).stdout)["exact_to"]
    lacking = [rank for rank, each in enumerate(second.top[:exact_to], 1) if WEIGHTS_NOT_KEPT in each.metrics]
    assert exact_to >= 5 and not lacking
