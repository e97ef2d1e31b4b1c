"""A file that the function keeps for itself costs no result, and is no reason for a check."""

import json
import os
import time
from pathlib import Path

import pytest

import evoring
from evoring import Float
from tests.optimize.fixtures.draws import is_a_draw


@pytest.mark.parametrize("noisy", [False, True])
@pytest.mark.parametrize("kind", ["best", "cache"])
def test_every_score_is_listed_though_the_function_replaces_a_file_that_it_reads(tmp_path, kind, noisy):
    kept, scores = str(tmp_path / "kept.json"), str(tmp_path / "scores.log")
    Path(kept).write_text("{}")

    def loss(point):
        score, before = sum((x - 1) ** 2 for x in point), json.loads(Path(kept).read_text())
        if kind == "cache" or score < before.get("best", 1e9):
            Path(draft := f"{kept}.{os.getpid()}").write_text(json.dumps(before | {"best": score, repr(point): score}))
            os.replace(draft, kept)
        with open(os.devnull if is_a_draw() and noisy else scores, "a") as file:
            print(repr(score), file=file)
        time.sleep(0.03)
        return score

    def search(evaluations):
        space = [Float(-5, 5)] * 5
        return evoring.minimize(loss, space, evaluations=evaluations, workers=2, noisy=noisy, dir=tmp_path / "search")

    found, made = search(120), list(map(float, Path(scores).read_text().split()))
    assert (found.failures, len(found.top), found.top[0].fitness) == (0, 120, min(made))
    assert len(made) < 240
    assert len(search(130).top) == 130
