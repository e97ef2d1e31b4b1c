"""Evaluations pass data through a file of one name."""

import os
import time
from pathlib import Path

import pytest

import evoring
from evoring import Float


def loss(point):
    """The first call reads only once another has written."""
    file, mine, deadline = Path("input.txt"), repr(point["x"]), time.monotonic() + 60
    try:
        os.mkdir("first")
    except FileExistsError:
        while not Path("first/read").exists() and time.monotonic() < deadline:
            file.write_text(mine)
            time.sleep(0.05)
        return point["x"]
    file.write_text(mine)
    while (text := file.read_text()) in (mine, "") and time.monotonic() < deadline:
        time.sleep(0.01)
    Path("first/read").touch()
    return float(text)


@pytest.mark.filterwarnings("ignore:no leader of this noisy search")
def test_no_structure_gets_the_score_of_another():
    options = {"noisy": True, "reevaluations": 0}
    found = evoring.minimize(loss, {"x": Float(1, 2)}, evaluations=8, workers=2, progress=False, **options)
    scores = [(each.structure["x"], each.fitness) for each in found.top]
    assert scores and all(x == fitness for x, fitness in scores)
